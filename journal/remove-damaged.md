# Removing damaged files

`--allow-damage` let a removal commit a version with lost chunks (F198). It existed so that many damaged files could be removed in steps, since an audit names only 100 by default.

| Option | Result |
| --- | --- |
| Only delete the option | The user must turn the output of `verify` into thousands of `--remove` options, and it names one file for each chunk |
| The command lists the lost files, and then publishes with them as `--remove` | A file that another publish has repaired in between would be removed |
| The publish audits its base after it has fixed the version against which it finds conflicts | Chosen. Such a repair is a conflict |

Only an audit that every node has answered counts, so the files of silent nodes are never taken for lost. A file with one copy awaits its repair, and
a file that the source has is replaced by the usual rule. Both audits of the command share one hash pass.
