# References between files

## The problem

HDF5 returns fill values for a virtual source that it does not find, and pynwb an empty series for a broken link. A search of the bytes for virtual sources under
a mount path missed external links (F536), the results directory (F537), relative paths (F538) and plain publishes (F445). Each gave a wrong number with status 0.

## The invariant

What a reference led to in the run, it leads to in the new version. `tools/saving/references.py` resolves each symlink and HDF5 reference twice, to a digest, and compares.
It does so for each base of the commit, so a later version's change of the target refuses the save too.

HDF5 tries an absolute path as it is, and then its last name beside the referring file. It tries a relative path from that file's directory, and then from the working
directory. External storage is relative to the working directory alone. The record has the run's results directory, working directory and `--mount-path`, since the
directory can be moved. No mount path is looked up, which would fail that version's runs.

| Case | Decision |
|---|---|
| An absolute path that exists outside the run's directories | Refused. Another machine has other content there, or none |
| An absolute path in a `--results-directory`, with the file beside the referring one | Refused. HDF5 prefers the path, which another task may reuse |
| The same in a default directory | Accepted. No other run gets that path |
| A relative path that resolves from nowhere that is recorded | The analysis may have changed its directory. If a file of the results or inputs ends in that path, the version must resolve it. That scans the inputs' manifests |
| A reference that was dangling | Accepted, as in a local copy |

## A publish

A publish has no run, and refuses only Pinch's own paths.

| Option | Result |
|---|---|
| Search every HDF5 file before the upload | An unchanged file is read again. Rejected earlier (F445) |
| Open every new HDF5 file with h5py | Not tried. Each damaged recording would reach the HDF5 library, and an import would make a request for each object header |
| Search the chunks that the upload reads for `pinch`, and open only those files | Chosen. It works for imports too. Such a chunk's digest is not cached, so a rerun refuses it again |

The search takes 0.7 to 1.1 ms for each chunk with `memmem`, and 2.0 to 2.2 ms with `bytes.find`, which also holds the GIL. BLAKE3 takes 0.6 ms.
Publishing 1 GiB of HDF5 files on 4 cores, five times each and alternately at a load average of 60, took 3.8 to 6.4 s without the search (median 5.9), and 4.8 to 7.9 s with it
(median 5.4). The medians of the CPU time were 4.7 and 4.6 s. So the difference is below the noise of that machine.

## Not covered

- Files that the run has not written. A save that deletes the target of an inherited reference is accepted.
- Paths in other formats, such as the JSON of a SpikeInterface analyzer.
- A file so damaged that HDF5 crashes or loops ends or blocks a save or a task, as it does any reader. Of 1,400 files with 1 to 3 random bytes of metadata, 4 crashed and 5 took over 3 s.
- A file that the installed h5py cannot open, and the files after the first of a virtual dataset's numbered series.
- In a publish, a chunk whose digest an earlier release has cached.
