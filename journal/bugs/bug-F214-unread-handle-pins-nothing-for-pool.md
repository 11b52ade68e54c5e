# An unread handle did not pin the bare name for a pool

**Found by.** The last tester of the handles' fixes.

**Symptom.** A script loaded a handle of version 1. Its pool opened the name and got version 2, after which the handle raised.

**Cause.** The pins of unpickled handles were a variable of one process.

**Fix.** They are also in the record of the main process, with the run's address. A process looks there, and in its ancestors' records,
before it resolves a bare name. That needs no agent, and covers a pool that started before the handle was loaded. A subprocess of a
script that has no agent yet is a run of its own, as before.

**Test.** `test_forwarded_pickles.py::test_unread_handle_pins_the_bare_name_*`.

Any tester, reviewer or developer that this file credits was a model.
