# Saving exactly the paths that the user names

## The problem

`pinch save` merged a run's files into a dataset, and guessed which of the dataset's other files belonged to the same result: from Zarr's
and Parquet's names, numbered series, mtimes and the run history. Fourteen bugs (F40, F171, F286, F287, F310, F313, F315, F330, F444, F465,
F468, F485, F487, F490) each have a twin with the same files and the opposite right answer, so no further rule could fix them.

## The rule

The user names the paths. `find_conflicts` compares three trees there: the run's version, the run's view and the latest version.

| Decision | Alternative | Why |
|---|---|---|
| A conflict is a file whose later change the result lacks | Any later change in a PATH that differs from the result as a whole | Both give the same version. The second also refuses a continued output directory after its own save, although nothing would be discarded |
| `--replace` restores files that the run only inherited | Refusing, as first planned | A rerun in an inherited array needs it. The entry is copied from the run's version, and its chunks are fetched and uploaded like new ones, so they are hashed on 2 nodes. That costs a download |
| Only the paths that the run or a later version has changed are loaded | Loading the PATHs whole | `.` would load a whole dataset's manifest. One new file with `.` in 90,000 took 3.5 s and 58 MiB |
| In another dataset, an inherited file in a PATH is refused | Leaving it out, as before | The PATH would not be what the run saw |
| An excluded path stays, with its directory | Also sparing the old name of an excluded renamed file | One rule. The refusal of a rename says to exclude both |
| A run that wrote nothing is refused | An empty save | Its report does not show whether it continued an output directory, and a run that wrote to the wrong place would seem saved |

For other callers, `comparison.py` is the pure check, and `replacement.py` makes given paths of a base exactly the given entries.

## Digests or `stat`

Seconds at the run's exit, three times each. Measured on ext4 with a warm page cache, at a load average of 2.

| Results | `lstat` only | Digests |
|---|---|---|
| None, with the default directory's creation and removal | | 0.0004 (mean of 200) |
| 10 files of 1 MiB | 0.0001 to 0.0002 | 0.005 to 0.007 |
| 1,000 files of 1 MiB | 0.005 | 0.52 to 0.55 |
| One file of 1 GiB (4 threads) | 0.0001 | 0.32 to 0.47 |
| 100,000 files of 1,000 bytes | 0.63 to 0.65 | 2.2 to 2.4 |

- Size, mtime, ctime and inode would refuse every copy, every move to another file system and `chmod -R`, which is F287.
- Size and mtime alone accept `cp -p` of another file, which is F313.
- Hashing only at the save has nothing to compare with.

So digests, at about 0.5 s for each GiB. They are built from the manifest's chunk digests. A save therefore finds conflicts before any upload and without a fetch,
and checks the digests that the upload computes anyway: no second pass, and no time between the check and the read. Holes are skipped: a whole run that left a sparse file of 100 GiB took 1.4 s.

A continued output directory is hashed whole after each run that writes. Carrying digests over would trust times again, and the snapshot's hard links change every ctime.
Files that have left the page cache are read from the disk, which was not measured.

The record is in the directory. A report is limited to 4 MiB, and the history keeps 500 runs on one machine.

## The results directory

The default is in the state directory. It must exist before the analysis starts, and in the working directory it would appear in the analysis's own listings,
write into an enclosing run's mount, or fail if that is read-only.

A lock on the directory is not enough: Zarr's mode `w` removes and recreates it, and NFS shares only the locks of files. A lock file inside would make it
nonempty for the analysis. So there is one beside it too. Another run's directory inside the results shows by its record or lock file, and the save refuses it.

## Cost of a save

100,000 files of about 600 bytes, on 3 nodes over loopback. One run each, at a load average of 40 to 60, so only the ratios mean much.

| Command | Seconds | Peak MiB |
|---|---|---|
| `pinch publish` of the directory | 16 | 309 |
| First save | 25 | 413 |
| A conflict in every file | 11 | 181 |
| The same save again; `--replace` with 90,000 other files | 45; 46 | 327; 380 |

The comparison runs once before the upload and once for each base. A save holds its record and edits in memory, unlike a publish.

## What went wrong

- The model's first failure was the model's: it matched exclusions against the names in `--into`'s own path.
- `--exclude LINK` resolved the symlink, which for a link to `{data}` would have failed that version's active runs. A save now follows none.
- The first suggested command listed the files of a directory that the run had replaced. Following it would have merged two reruns again, so it names the directory.
- It then named each new directory, also `a.zarr/c` of an empty array that many tasks fill. The second task got a conflict, and its advice, `--replace`, removed the first
  region. That suggestion was itself a guess, so the error now prints both commands and says when each applies.
