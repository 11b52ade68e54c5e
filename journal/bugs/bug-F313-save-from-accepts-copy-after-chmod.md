# `save --from` accepted a later run's copy if that run changed other ctimes

**Found.** By the second tester of the transfers' fixes. A later run replaced a result with `cp -p --backup`, or with `cp -p` and `chmod -R`.
The file was saved as the first run's. F287 had reopened this case of F228.

**Cause.** One result with a ctime in the later run exempted all of that run's files.

**Fix.** Partial. All files that the saved run wrote must have a ctime in the later run, as after `chmod -R` or `cp -a`, and that run must have succeeded. A failed run's copy is
therefore never saved.

**Test.** `tests/integration/test_save_conflicts.py`: `test_later_runs_copy_is_refused_if_it_changes_other_ctimes`. Its case with `chmod -R` and status 0 is the expected failure.

**Cost and limits.** If the results have a file with an old mtime, the save is refused after a user has moved or changed the modes of only some of them during another run, or of all
during a run that then fails.

## Attempts

1. Refusing every old file with a ctime in a later run was F228's fix. It refused `chmod -R` and `cp -a` during any unrelated run, which is far commoner
   ([F287](bug-F287-save-from-blames-unrelated-run.md); `test_results_are_tidied_during_an_unrelated_run`).
2. Birth times do not differ, as the proof shows.
3. A snapshot of the working directory at the end of each run was tried as a script, with `os.walk` and `lstat`. It took 0.4 s for 100,000 cached files, which every run would pay, in a
   directory that may be a home on NFS or hold other runs' mounts ([F311](bug-F311-export-walks-mount.md)). It misses results elsewhere, as those of this test.

## Proof

These two histories were run, and `stat` gave equal sizes, modes and link counts, with each birth time, mtime and ctime in the same run:

| Saved run | During the later run | Required |
|---|---|---|
| Writes `a` and `b` | `cp -p template a; chmod -R g+w .` | Refusal |
| `cp -p template a`, and writes `b` | `chmod -R g+w .` | Save |

Only a record of the files between the two runs tells them apart. `--from` is named after both, so that record would need every path that a run writes. `fanotify` on a whole
file system needs `CAP_SYS_ADMIN`, `inotify` needs the directory, and `ptrace` or seccomp stop the analysis at each call, which the design forbids. No fix is left to try.

Any tester, reviewer or developer that this file credits was a model.
