# Numbered versions

## The problem

At 9fa215b a bare name was valid everywhere, and Pinch tried to make it mean one version in every process of an analysis. Pins travelled in
pickles, in JSON, in the environment and through dask's scheduler, by wrappers that `import pinch` installed. Ten open bugs (K11, F72, F205,
F328, F403, F406, F428, F456, F469, F475) were paths that the pins missed or refused wrongly, and F476 came from the wrappers. Text cannot carry a pin,
so that set had no end.

## Options

| Option | Outcome |
| --- | --- |
| More hooks | Each round of fixes found as many paths as it closed |
| `pinch.open("study")` resolves, and only URLs need numbers | Tasks and spawned workers call `open` with text too, so two processes still resolve twice |
| Numbers everywhere, also inside `pinch run` (the prototype) | Sound, but it breaks every script that runs under `pinch run`, where one agent already resolves a name once |
| Numbers in URLs and outside a run; a bare name in `open` and `cat` only under `pinch run` | Chosen |

`worker/client` and the hooks went from 4,811 lines to about 2,500.

## Details

- **`pinch.resolve` starts no agent.** The prototype opened the version, so in `pinch.open(pinch.resolve(name), max_fetch=...)` the options
  came too late and were ignored.
- **A bare name in `resolve` means the version that the script has opened.** A spawned worker executes the script's top level again. After a
  publish it would resolve the next version, the shared agent would refuse that, and `multiprocessing.Pool` would restart the worker forever.
  `@latest` and tags always ask the cluster.
- **A tester broke the first `resolve` four ways.** It raised a catchable error in an outage, so a loop skipped a dataset with status 0. It missed
  a version that only a worker had opened. Its thread pool failed in a thread that outlived the main one, so it now runs in a subprocess. And if the
  agent was killed between two pools, the second pool started another and read a later version. An agent now keeps an empty file in `$TMPDIR`
  until its script ends, and no second agent starts while that exists. 9fa215b kept that fact in `RLIMIT_LOCKS` of the main process.
- **Commands ignore a script's agent.** They used it if the environment happened to name it, which depended on which process had opened the
  dataset first (F456, F469). It also refused `pinch run study@2` in a notebook that had read `study@1`.
- **A submitted job** gets the names that its launcher resolved, in `PINCH_PINS`. A name that only the agent resolved is refused there (F72).

## The file system no longer inspects its caller

`callers.py` read Python frames, bytecode and the native stack to list a directory as pyarrow, xarray, zarr 2 or DuckDB would a local path.

| Case | Now |
| --- | --- |
| A symlink to a directory: pyarrow and xarray enter it, fsspec and dask do not | Refused unless `follow_symlinks` is set. A `glob` without `**` is refused only if its two results differ |
| A symlink to a file, which pyarrow skips if it is listed as "other" | Listed as a file, unless `follow_symlinks` is False |
| xarray's hidden names; DuckDB's order, `..`, and directories as patterns | As through fsspec's own local file system, which the tests compare |
| A signal handler's `OSError`, which zarr 2 takes for an absent key | Converted for every caller of `cat`, `ls` and `isdir` |
| zarr 3 strips the store's path from the start of a member's name | Dropped: the name would have to start with `study@1` |

Behaving exactly as `LocalFileSystem` by default was simpler, but pandas would then silently omit a linked partition. My first error message
named only the storage option. `xarray.open_mfdataset` with zarr 3 raises `TypeError` for any storage option with a pattern, so the message
also names `FSSPEC_PINCH`.

Two checks still read frames: whether an `OSError` came from a signal handler, and whether `h5py.File` is the caller that reopens a handle. The
first chooses which error is raised. The second belongs to the refusal of linked files, which go wrong with any local file object too.

## One protocol number

A reader compares the number in the agent's greeting. Readers of 9fa215b compare nothing, so the number is also in the tag of `OpenVersion`: the
agent cannot decode their first request, and fails the run with the remedy (checked with the library of 9fa215b). A separate first message would
have let `pinch limit` of another release fail a running job.

Any tester, reviewer or developer that this file credits was a model.
