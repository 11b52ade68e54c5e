# Audit of handles, URLs and stores

## Leads

| Lead | Result |
| --- | --- |
| A standing dask cluster stays pinned to its first version, and hung on a second | It refuses the second and names the pinned one (F78, K11): `test_standing_worker_reads_the_version_of_each_client_or_refuses` |
| No summary line if the main process never imports `pinch` | F247 |
| A child with another `PINCH_CONFIG` reads its parent's cluster | F120, F144 |
| `prefetch` can block | F197 |
| HDF5 links behind `BufferedReader` | F121 |
| A dask worker on which `import pinch` fails | F334 |
| A new client with a dask worker of 820a07a | Handles and `NAME@NUMBER` work. fsspec objects: F348. A name as text has that release's K11 |
| DuckDB through a URL | F340 |
| polars 2.2 through a URL | `read_csv`, `read_parquet`, `read_ipc`, `read_ndjson` and `scan_parquet` raise, as at 820a07a and for fsspec's `memory://`, since they never call fsspec. URLs were promised only for libraries that do. `use_pyarrow=True`, a file object and `scan_pyarrow_dataset` gave the local shape |

## Inherited methods

The sources of fsspec 2027.1.0 and zarr 3.1.6 were searched for each method that catches an exception.

| Class | Methods that catch | Treatment |
| --- | --- | --- |
| `AbstractFileSystem` | `exists`, `isdir`, `isfile`, `walk`, `cat`, `cat_ranges` | Overridden: only a path that the version lacks is absent (F74) |
| | `copy`, `_ls_from_cache` | The first ends in a refused write, and the second is never called |
| `FSMap` | `__getitem__`, `getitems`, and so `get` and `pop` | They catch three path errors, which a signal handler can also raise (F341) |
| | `clear`, `__delitem__` | They raise the refused write |
| Zarr's `Store` | None | |
| Zarr's `FsspecStore` | `get`, `delete`, `clear` | `get` catches the three path errors in Zarr's thread, where no signal handler runs |

`test_inherited_methods.py` compares the inherited reading methods with `LocalFileSystem` and `LocalStore` on files, directories, symlinks and absent
paths. They differed only in the sizes of directories, which a version does not keep. It also checks that the writing methods raise. `created`, `sign` and
`fsid` raise `NotImplementedError`, as in the base class.
