# The manifest

**Problem.** A 20 TB version has 160 MB of chunk digests, a worker has 256 MB, and each level of a lookup costs a
round trip.

| Option | Why not |
| --- | --- |
| One page tree for each directory, as in git | A path of depth 5 costs 5 sequential round trips, and tiny directories make tiny pages |
| One tree sorted by full path | A listing has to skip over every descendant |
| One tree sorted by (depth, parent, name) | Chosen |

With depth first, the upper directories share the first pages, and a listing is one range of the tree. These options
were compared by counting round trips, not built.

**Ordinals.** The first sketch had the agent number files as they were opened. That needs a table that grows with
the files opened, a second one for FUSE's inode numbers, and a call to the agent for each open. Counting the items
below each child gives every file an ordinal that any process can compute and invert. It is the inode number and the
upper part of a block's cache key. Counts are relative, so versions still share pages.

**Chunk digests** of files over 256 MiB are separate items at the end of the tree. Beside their entry, they would
make the listing of a directory of 1 TB files load 8 MB for each.

**Boundaries** depend on keys only, so a changed size or time changes one leaf and its ancestors. Inserting one of
50,001 entries changes at most 4 pages (`tests/unit/test_manifest.py`). A page is at most one block.

**Preloading.** The agent loads a fixed amount (three quarters of the page cache, 1.2 MiB at a 64 MiB memory tier)
from both ends of the tree while the analysis starts. The cost of opening does not depend on the version's size.

Format 2 added [symlinks](symlinks.md) and moved [the data of inline files](inline-files.md) out of the entries.
