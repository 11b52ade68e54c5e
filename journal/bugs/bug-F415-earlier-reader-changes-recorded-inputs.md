# F415: a run of 820a07a that only read an output directory determined its inputs

**Found by** the tester of the mount's fixes. A regression of [F343](bug-F343-earlier-output-mixes-inputs.md): the version that the results came from was refused, and the reader's version was mixed in.

**Cause.** That release's history names the output directory for readers too, and the latest run counted.

**Fix.** A run counts only if an entry of the directory has an mtime from its duration.

**Test.** `tests/integration/test_output_records.py::test_reader_of_an_earlier_release_does_not_change_the_recorded_inputs`.

**Cost.** One walk of such a directory. If no mtime fits, the inputs are unknown, which gives F343's notice.

Any tester, reviewer or developer that this file credits was a model.
