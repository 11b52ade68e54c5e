# Reading an archive in its own order

## The problem

An import read independent chunks in the manifest's order, twice. That suits a store. In an archive, each chunk may cost a read from the member's start (F562), from the
archive's start, or of a whole 4 MiB range (F563).

## Options

| Option | Result |
|---|---|
| Download the archive to `$TMPDIR` | Not tried. It needs a local copy of terabytes |
| Request each member's own range | Not tried. It helps neither a compressed tar file nor a server without ranges |
| Upload during the first pass | Not tried. The exclusions and the checks of names need the whole index first |
| Read in the archive's order in one process, and keep the digests in a table until the manifest needs them | Chosen |

A zip file's members are compared with the CRCs of its index, so one pass suffices. A tar file needs a pass for its index. That pass also computes `--sha256`, counts the
trailing zeros, and keeps a digest of each 4 MiB. The second pass must match those, which replaces the second scan and the second reads.

## Downloads

From a server on loopback, once each, at a load average of about 60.

| Archive | Before | After | Seconds |
|---|---|---|---|
| Zip, one member of 160 MiB | 6.7 GiB | 160 MiB | 4 |
| The same with 1,600 MiB | | 1,600 MiB | 35 |
| Zip, 600 unsorted members, 37 MiB | 4.2 GiB | 39 MiB | 2 |
| The same with 6,000 members, 375 MiB | | 379 MiB | 12 |
| The same as a tar.gz file | | 752 MiB | 20 |

## Costs

An archive no longer uses several processes. A plain tar file is read whole even if only one directory of it is imported.
