# F528: without root, MPI ranks aborted in separate runs

- **Found by:** a model tester.
- **How it showed:** MPICH failed with `process_vm_readv failed` under `mpiexec pinch run`.
- **Cause:** each run had its own user namespace, and the kernel denies ptrace-mode access between siblings.
- **Fix:** a user's concurrent runs join one user namespace, which they find through files in `/tmp/pinch-UID/.namespaces`. Each keeps its own mount namespace. MPICH 5 then gave the right sum. Runs with `--mount-path` have no namespace, as before.
- **Cost:** a lock, a listing and one empty file for each run without root.
- **Test:** `tests/integration/test_default_paths.py::test_concurrent_runs_of_a_user_reach_each_other_s_processes`
