# An export over another version

Superseded by [exact exports](exact-exports.md), apart from the three phases and the locks.

## Problem

`export --overwrite` of version 2 over a copy of version 1 kept a Zarr chunk that version 2 had removed, so the copy's sum
was that of neither version, with status 0. Files were also replaced one by one, so an interruption left half of each.
The difficulty is to tell an old version's file from the user's own: one must go and the other must stay.

## Options

They were compared by the cases that they get wrong, not by measurement. Only the last was built.

| Option | Gets wrong |
| --- | --- |
| Refuse or delete whatever the version lacks | Every export into a directory with a user's file needs a flag, which then becomes a habit |
| A list of exported files in the destination | The copy no longer equals the version. Earlier copies and `cp` copies have no list |
| An extended attribute on each file | NFS 3, older tmpfs, and the same copies |
| Look the extra paths up in the dataset's other manifests | Deleted versions, other datasets, and another directory of the dataset |

## Choice

The manifests decide, and a file is removed by `--overwrite` only if its content equals a version's, so the cluster still
has it. An export to an empty directory does no lookup. Otherwise each version costs one lookup of the extra paths, and a
version that has any is compared with its neighbor, so the total follows the dataset's changes and not their square.

For the cases that manifests miss, one extended attribute on the destination names the last export. Without it, a gap in
the version numbers shows that a manifest is missing. Then unknown files need `--delete` or `--keep-extra`.

Downloads, removals and renames are three phases. Removing first would need no extra space, but a lost chunk would then
cost the old copy too. Renaming over the old files would mix the versions during the renames.

`flock` on the destination does not exclude an export to a subdirectory. Shared `flock`s on the ancestors would collide
with the locks of output and cluster directories, so exports use byte-range locks, which are independent of those.
