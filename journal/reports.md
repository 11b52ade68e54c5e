# The timeline and the history

A report has to show a run of 10 reads or 5 million, at no noticeable cost to either.

## What is recorded

| Option | Why not, or its cost |
| --- | --- |
| Draw the trace that the cluster stores | It has no outcomes, and adding them would show every reader of the dataset how another user's run went |
| Log every access | 5 million records are over 100 MB on a worker of 256 MB |
| One sample of all accesses | A run with 265 waits in 5 million reads would show none |
| **Counters at intervals, and a sample for each outcome; each series drops every second item when full** | 0.9 µs for each access that the predictors see, on a busy machine. At exit, 0.1 ms for 10 reads and 0.7 ms for 5 million, whose report file is 15 kB |

The timeline is part of the JSON report, and the history is a directory of those reports. Rented workers vanish with their home
directories, so the page has to be drawn from the file of `--report` anyway. A directory needs no lock, which a SQLite file in a
home directory on NFS would. Adding a run takes 0.2 ms to an empty history and 0.9 ms to a full one, and listing 500 takes 0.26 s.

## Advice that was wrong

| Rule | What it said | Now |
| --- | --- | --- |
| More late reads than misses means a slow link | "Use a faster link" for a first run whose link was idle: each miss starts a prediction whose first reads are late | Misses are blamed if their round trips are a fifth of the stall; the link only if the transfer takes longer than the stall |
| A budget far above the peak wastes space | "Pass --cache-budget 380MiB" for every small run, although the default budget reserves nothing | Removed |
| Replay was used, so the run departed from a trace | Said of a first run that replayed its own first pass | One wording for both |
| Stall advice for any run | "Leave a core free" for a run that stalled at `--max-fetch` | Only for runs without a failure |

With bands of equal height, two index files took two thirds of the chart of accesses and the recording one third. A band's height
is now the square root of its sampled accesses.
