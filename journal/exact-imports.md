# Exact imports

## Problem

An HTTP directory was what its listing linked to. nginx and Apache hide dot files and more, and an `index.html` hides the listing, so a version lacked files with
status 0 (K12, F176). About 400 lines probed for Zarr's names, told generated listings from pages, and parsed `ls -l` from FTP servers. S3 was listed one
directory at a time, which takes four requests for each chunk of a Zarr 3 array.

## Options

| Option | Result |
| --- | --- |
| More probes | No response reveals an unlisted name |
| No HTTP or FTP imports | Users would need a local copy of terabytes |
| The user names the files with `--files-from` | Chosen. A named file that is missing is an error |

Servers send login and error pages with status 200, so HTML is accepted only under an HTML file's name without a redirect to another name, or as an attachment.
Every response is checked, since a session can expire between HEAD and GET. A directory in the list must have a listed file: `rclone lsf` without `-R` would
otherwise import empty directories.

## S3

Every backend now yields a flat listing in any order. SQLite sorts it, since S3 lists `a.txt` between `a` and `a/b`, and a bucket may have millions of keys.

Measured against a mock on loopback that delays each request by 20 ms: 300 objects of 4 KiB, old and new alternately, three runs each, at a load average of 36 to 59.

| | Before | After |
| --- | --- | --- |
| Keys `c/N/0/0`: LIST requests | 1,205 | 2 |
| The same: seconds | 37.8, 36.2, 39.5 | 5.4, 4.0, 4.9 |
| Keys `N.0.0`: HEAD requests | 301 | 1 |
| The same: seconds | 5.9, 5.5, 4.6 | 4.0, 3.0, 3.3 |
| An expired token, with `--timeout 6` | Status 69 after 7.2 to 8.1 s | Status 2 after 1.7 to 2.5 s |

The flat keys had only 3 LIST requests before, so their gain is that of If-Match. s3fs's `cat_file` takes no condition, so the import calls `get_object`
through `call_s3`. It also compares the response's ETag, for servers that ignore the header. S3 sends `RequestTimeout` with status 400, so that one is still retried.

fsspec's `find` was rejected for other backends: by default it omits a directory that it cannot list. They are still listed by directory.

## Archives

fsspec's tar and zip backends needed repairs for links, special files, hidden members, names and compression. `tarfile` and `zipfile` on a file that fsspec
opens need none.

Four rules judged a tar file's trailing zeros, by record sizes and holes. They refused a valid archive (F316) and passed an invalid one (F288). Now over 65 KiB of
zeros at the end are refused, unless `--sha256` matches. Counting only the padding after the last member was the other choice. It passes an interrupted
download of an archive with one large file, which is the usual case, so the last member's zeros count too. The costs: `tar -b 1000`, and a last file that ends in that many zeros,
need the checksum; and a shorter hole, which `SEEK_DATA` found in a local file, is imported as GNU tar extracts it.
