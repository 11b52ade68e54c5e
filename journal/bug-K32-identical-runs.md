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
