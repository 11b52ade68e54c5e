# K32: a changed run was refused as identical, and a replacement agent counted blocks twice

**Found by** the authors of both mechanisms, who recorded them as limits.

**Counted twice.** Fixed with [K28](bug-K28-background-fetch-count.md). Test: `integration/test_mount_command.py::test_replacement_agent_continues_the_max_fetch_count`.

**Installed packages.** The scan before a refusal saw only named files and two directories. It now also looks for package records that are newer than the earlier run, in the
prefixes of the interpreter, `$PATH` and other variables. Test: `integration/test_identical_runs.py::test_run_with_an_input_that_no_argument_names_is_admitted`.

**Databases and mentioned files.** The scan also follows the paths in the text of the command, of scripts and of settings files, and admits any run whose text names a
database or network client. A wrong match only admits a run, which `--max-fetch` still limits. The same test has three such cases, each of which was refused before.
A tester then found five kinds of change that it missed: a path with other letters or a space, a new symlink, a deletion, a truncation and a glob.
`test_any_change_to_a_mentioned_file_admits_the_run` has them.

**Attempt that was undone.** Removing the refusal fixed every case, but withdrew a promise: a job that was resubmitted unchanged fetched up to its limit again, and stalled
for 300 s before it failed.

**Open: a file whose path is computed,** or a client inside an installed package. At admission, a run whose unseen input has changed looks exactly like one whose input has not, so
no rule can refuse the second, as the manual promises, and admit the first. The refusal loses nothing, and names the option that avoids it. The same test shows it as an expected failure.

## Proof

The manual promises to refuse an identical run and to admit one with another input. Take two histories that differ only in a file whose path the analysis computes, or in a server's answer.
To tell them apart at admission, Pinch would have to do one of these:

| Way | Why it is impossible |
| --- | --- |
| Run the analysis to see what it reads | Pinch promises never to run user code speculatively. Admitting every run was built, and withdrew the refusal (above) |
| Record what the earlier run opened | `ptrace` breaks the promise never to trace the analysis, fanotify needs root, and `LD_PRELOAD` changes its environment and misses static programs. None sees a server's next answer |
| Admit after a change to any file of the machine | Some log always changes, so no run would be refused |

The error is on the safe side: status 75 before anything runs, with the option that admits the run.

## The trace of a run that exceeded its limit

**Found by** `test_max_fetch_fails_the_run_and_refuses_its_repeat` on a busy machine. A run's last upload had 1.5 s, so a slow replica lost the trace, and the repeat was admitted.

**Fix.** A run that exceeded its limit waits up to 20 s, as admission does. Other traces affect only speed, and keep 1.5 s. That test also gave its fetches only 0.5 s, and now gives them 10 s.

**Test.** `integration/test_fetch_limit.py::test_repeat_is_refused_after_a_slow_upload_of_the_trace`.

**Cost.** Such a run, which has failed anyway, ends up to 20 s later while the replicas are silent.

Any tester, reviewer or developer that this file credits was a model.
