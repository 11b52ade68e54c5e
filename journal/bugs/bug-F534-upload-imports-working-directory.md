# F534: an upload executes modules of the working directory

**Found by** a model tester, at 2fda4512. A `select.py` beside a task with 150 MB of results ran three times. `pinch publish .` would run a downloaded dataset's code.

**Cause.** `multiprocessing` spawns `python -c`, which has the working directory on `sys.path` until its standard modules are imported.

**Fix.** The pool starts its own processes with `create_python_command`, which the fetch and prediction processes now share. `PYTHONSAFEPATH` would not do: `spawn` passes on an `-E`, as in the scripts of pipx. `python -m pinch` drops the working directory first, and the demo passes `-P`. Every other process already had `-P` or `-I`. What the interpreter imports before it runs `python -m pinch` is outside Pinch.

**Test.** `tests/integration/test_process_pool.py::test_publish_executes_no_module_of_the_working_directory`
