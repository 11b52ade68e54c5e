# Which earlier run gets a run refused

**Problem.** Admission refused a run if the newest trace with its command line had read more than its `--max-fetch`. One user
read a whole dataset with `SUBJECT='*' sh analysis.sh`, and three runs of another user that would each have read 25% ended with
status 75.

| Option | Why not, or why |
| --- | --- |
| Never refuse (not built) | A job that is resubmitted unchanged would again fetch up to its limit, and stall for 300 s before it fails |
| Compare the user too (not built) | One user's array tasks differ only in a variable, and a parameter file or an imported module changes between runs |
| Hash the files below the working directory in every run (not built) | It adds a scan to each launch |
| **A key of token, machine, directory and environment in the trace, and a scan only before a refusal** | A launch hashes a few kilobytes and touches no file. The scan looks for a `ctime` after the earlier run's start |

Every doubt admits the run, since the limit still stops its reads: data on standard input, more than 10,000 files, an output of the
earlier run beside its script, or a trace without a key. The price is that a job which is resubmitted to another machine, or with
another job ID in its environment, is not refused. Inputs that are not seen, such as a database, can still
cause a refusal, whose message gives the option that avoids it.

Traces are still shared between users by command line, since that affects only speed.

**The whole rule.** A change to a file counts if an argument, a variable or a script names it, or if it is below the working directory or the script's. Logs and hidden directories do not count.
No run is refused after the installation of a Python, conda, R or Debian package, or if the command or those scripts mention a database or network client, such as `sqlite3` or `curl`.
