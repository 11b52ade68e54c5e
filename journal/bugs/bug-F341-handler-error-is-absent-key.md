# A mapper took a signal handler's `FileNotFoundError` for an absent key

**Found by.** The developer, in the audit of inherited methods.

**Symptom.** `mapper.get` returned None for an existing key if a signal handler failed to open a file during the read.

**Cause.** `FSMap` converts three subclasses of `OSError` to `KeyError`.

**Fix.** As for zarr 2 (F74), the mapper gets a `PinchError` whose cause is the handler's exception.

**Cost.** None measured.

**Test.** `test_inherited_methods.py::test_mapper_takes_no_error_of_a_signal_handler_for_an_absent_key`.

Any tester, reviewer or developer that this file credits was a model.
