# The size of the source

**Problem.** The goal is 56,000 lines. With studies, the gateway, three copies and the new data path, the source has 73,800.

A static search found one dead function, and four literal duplicates of 6 to 9 lines. No coverage was measured. A quarter of the lines are blank or imports.
Splitting the publish into a pipeline and its kinds of draft halved its main file, and added 220 lines in all.

**Wrong guesses.** The simulator is not only for tests: `pinch plan` runs it. pathspec cannot replace the exclusion patterns, since the documented `*` matches slashes:
with gitignore's rules, existing commands would publish files that they exclude today.

So the goal needs documented features to go, and a program that follows the docs must keep working. None of these cuts was made, and all together would not reach it.
Lines are those of whole modules, without their call sites.

| # | Cut | Lines | Users lose |
|---|---|---|---|
| 1 | `pinch plan` (tools/planning, cli/plan.py); policy/simulator moves to benchmarks/ | 783 | Estimates, which were up to 3.5x too low for random reads |
| 2 | Refusal of identical runs (agent/earlier_runs, mentioned_inputs): infers from source text and times | 245 | An early refusal; the run still stalls at --max-fetch |
| 3 | Language-aware `{data}` (run/placeholder, python_text) for plain replacement | about 170 of 229 | `${data}`, f-strings and jq need --placeholder |
| 4 | HTML reports and the timeline | 497 | `pinch report`; `pinch runs` and the JSON stay |
| 5 | HTTP and FTP imports | 332 | They need rclone to a directory or bucket first |
| 6 | Shared agent | 902 | Runs on one machine share no disk cache or budget |
| 7 | Cache nodes (324) or worker peers (517), whichever a study does not need | 324 to 517 | A site cache, or hot-chunk sharing |
| 8 | Placeholder and hard-link guards of publish; exclusions by pathspec | 111 + about 190 | Refusal of git-annex and LFS pointers; today's pattern meanings (a leak risk on upgrade) |
| 9 | Linked-file detection for handles | 290 | Silent fill values for HDF5 links, as with any file object |
| 10 | `pinch doctor` | 385 | Diagnosis before a run |
| 11 | Fetch processes | 656 | Throughput above one core of TLS and hashing |
| 12 | `pinch mount` (mount/standalone) | 881 | Readers that outlast a run |
| 13 | Writes under `{data}` (overlay, output directories, `save PATH`) | 2,437 | SpikeInterface analyzers, `r+`; only `{results}` stays |
| 14 | Lookahead | 5,818 | Prediction of first runs from index lists: most of the main job's gain. Not advised |

