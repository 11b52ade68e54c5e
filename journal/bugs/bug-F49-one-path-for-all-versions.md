# One path named every version

Found by the user and mount testers. Dask workers, daemons of earlier runs, detached nested runs, Snakemake and caches that
check `stat` all mixed two versions, with status 0.

**Cause.** The default path had only the dataset's name, and a file's ctime was its mtime, which a correction can keep.

**Fix.** The path has the version's number and a prefix of its manifest digest. The ctime of an unchanged entry is the
version's time of publication, so a constant `--mount-path` cannot give two versions one `stat`.

**Test.** `tests/integration/test_default_paths.py::test_path_names_one_version_for_every_process`,
`test_runs_inside_a_run_see_its_mounts` and `test_stat_differs_between_versions_under_one_path`.

**Cost.** Stored paths and caches do not survive an append, unless the runs use `--mount-path`. Caches that check the ctime
are renewed for each version, as on a fresh copy.

Any tester, reviewer or developer that this file credits was a model.
