# Untouched readahead and `--max-fetch`

**Problem.** Reading 44% of a version stalled at the limit of 50%, since the last window of each scan counted as read (F572). A hit in the page cache is invisible, so no count is exact.

| Option | Why not, or why |
| --- | --- |
| Record a window once the next miss confirms it (not built) | Traces would lose each file's end, and files of one window would never count |
| Windows of one block (not built) | Exact, but a scan would make eight times the requests |
| Bound the excess by 1/32 of the limit, as pushes did | Reads just below the limit still fail, and pushes nearly stopped under any limit: 14 of 300 windows in their test |
| **Decide doubt in the analysis's favour, and bound it** | |

The agent counts a window's new blocks beyond its first, and two blocks of a pushed range, as *unconfirmed*. A window that continues it confirms them. A read stalls when the other blocks reach the limit.
Readahead ends once a quarter of the limit is unconfirmed, so a run reads at most that much more. The bound on fetches, twice the limit, is unchanged: beyond it, every block counts.

Three cases can still count untouched blocks: a short file that is loaded whole at its open, a push of a wrong forecast, and a mapping whose stride happens to equal its window.
Each follows a measured pattern, and ends when that changes.
