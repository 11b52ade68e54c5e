# Exact exports

## Problem

[The earlier export](export.md) kept "the user's own files" and removed "another version's". It told them apart by the other manifests, four extended
attributes, gaps in the version numbers, and names that differ only in a number. Each fix found a case that it missed, and two could not be fixed:
a `cp` copy of one dataset was mixed with another with status 0 (F37), and a killed export left a read-only destination writable (F462).

## Options

| Option | Result |
| --- | --- |
| More evidence about a file's origin | A copy without attributes has none. Its bytes equal those of a user's file |
| Only an empty directory, or the command's own interrupted export | An update of 20 TB would download everything again |
| The destination is exactly the version; `--exclude` names what else stays | Chosen. It needs no state and no other manifest |

`origins.py`, `leftovers.py` and `history.py` (686 lines) and the attributes went. The plan and the walk that replace them have about 210 lines.

## Details that were decided

- **The destination's mode comes from the version**, as with `rsync -a SOURCE/`. Remembering an earlier mode across a kill needs a record, and F462 was a kill
  before that record. The price: an export into a directory of mode 0700 gives it the version's mode.
- **One file's destination is that file.** If it were the directory, `pinch export study/notes.txt .` would be refused, the message would suggest `--delete`,
  and that would empty the working directory.
- **`.git` is refused, not spared.** Sparing it would give status 0 with a path that is neither in the version nor excluded. The same holds for output, results,
  cluster and locked directories. A `.git` that the version has is made exact like any other directory.
- **Mount points come from the mount table.** `os.path.ismount` misses a bind mount of the same file system, and `--delete` would have emptied its source.
- **`--keep-extra` prints `--exclude ./PATH`.** With `--exclude PATH`, a pasted command would match nothing, only report that, and delete. A path that matches nothing is an error.
- **The checks for "the last copy of a lost chunk" went.** They guarded `--overwrite`, and `--delete` always bypassed them.
- Downloads, removals and renames are still three phases, so a kill or a lost chunk leaves no mixture.

## Test

`test_export_model.py` forks an export, and an audit hook sends SIGKILL before the n-th change to the file system. Unlike a timer, that is reproducible and reaches
every step. A first version failed because a refused export was killed at its `mkdir` of the existing destination; the model now expects refusals without a kill.
