# Symlinks

**Problem.** A publish followed every symlink. With `latest -> session-2`, a recursive analysis saw that session twice, and
printed a mean of 30 instead of 25 with status 0.

## What a version stores

| Option | Why not |
| --- | --- |
| The link's text as it is | An absolute target names the publisher's disk. `link/../..` leaves the version although no prefix of the text does, and only a resolution against the whole tree shows that |
| The target's resolved path | `readlink` differs from the source for every chain, and a change of `latest` would not move the links that go through it |
| The text if it is `../` repeated and then names, otherwise a rewritten one | Chosen |

In that form, a link cannot leave the version unless it has more `..` than directories above it. The reader checks this for
each entry, so the mount and an export need no trust in the publisher. An export also refuses an entry whose parent is no directory.

A link's `size` is 0 and its target is in `content`. Garbage collection, the audit and the predictors then need no case for it:
with the target's length as its size, a target of over 2 KiB would have been taken for chunk digests.

## Which links stay

The first design compared `realpath` of the target with the root. That copies `a -> external/file`, although `external`, a link
to another disk, is published and has that file. It also misses an exclusion below `external`. The publisher therefore tries
candidate texts, from the original to the fully resolved path, resolves each in the tree as it will be published, and takes the first that reaches
the same inode. `tests/unit/test_source_symlinks.py` compares random trees with the kernel's resolution.

A link to an excluded path is an error: a copy would leak it, and a kept link would dangle.

An export of one directory applies the same rule with that directory as the root. Keeping `../shared/atlas` would point
outside the destination, and refusing it would make such a directory impossible to export.
