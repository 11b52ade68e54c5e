# One path for `{data}`

Each run mounted on a random directory, so Snakemake repeated finished jobs and a saved SortingAnalyzer lost its recording.
Only the chosen option was built; the others were weighed.

| Option | Result |
| --- | --- |
| One mount for all runs of a version | The kernel's caches would mix the runs' writes, budgets and failures |
| `/proc/self/fd/N`, or a symlink that depends on the caller | Tools store the resolved path, and `subprocess` closes descriptors |
| The version in the path | Each appended session would invalidate all stored paths. Kept where there is no namespace, since a visible path without the version could show a run another one |
| A namespace only if the path is taken | `sudo` would work or fail depending on other runs |
| A mount namespace for each run | Chosen. It needs no `fusermount3`, and a killed run leaves no mount |

The launcher enters the namespace after it has forked the agent, and stays the analysis's ancestor, as lookahead needs.
A fork tries every step first, during admission, since a process cannot leave a user namespace that proves useless.

The first version passed as root, but without root `touch {data}/x` got `EACCES`. The kernel gives a FUSE root user 0 until its
first `stat`, and refuses writes to an inode with an unmapped owner. The launcher now calls `stat`, and so waits for the server.

The constant path and the namespace gave wrong answers, and were later replaced by a visible path that names the version:
see [F48](bugs/bug-F48-path-absent-outside-run.md) and [F49](bugs/bug-F49-one-path-for-all-versions.md).
