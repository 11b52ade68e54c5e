"""`Dataset.prefetch` returns at once, also for a path whose manifest page has not been fetched."""

from tests.support.runs import Analysis, run_script
from tests.support.trees import create_random_files, write_tree
from tests.support.wire import Run


def test_prefetch_does_not_wait_for_a_manifest_page(create_cluster, tmp_path):
    """The page is unavailable from the start, so that it cannot be read ahead. A wait ends with an error."""
    cluster = create_cluster(2)
    files = create_random_files(200, 2000, 0)
    version = cluster.publish_files(files)
    with Run(cluster.config, version.label) as run:
        digests = {page.digest for page in run.manifest.iterate_pages()} - {version.root.chunk.digest}
    assert digests
    for digest in digests:
        for (path,) in cluster.find_chunk_files(version.dataset_id, digest).values():
            path.unlink()
    code = """
        import sys, pinch
        dataset = pinch.open(sys.argv[1], stall_timeout=2)
        print("opened")
        dataset.prefetch(sys.argv[2])
        dataset.prefetch([(sys.argv[2], 1, 2), "long/" * 800, "x" * 999_999] * 99)
        print("returned")
    """
    result = run_script(cluster, code, tmp_path, version.label, max(files))
    assert (result.returncode, result.stdout) == (0, "opened\nreturned\n"), result.stderr


def test_agent_resolves_the_paths_of_hints(cluster, tmp_path):
    """The script waits until the hinted block is cached, with no read that could fetch it."""
    source = write_tree(
        tmp_path / "source", create_random_files(200, 2000, 0) | {"z/large": b"x" * 1_000_000}
    )
    (source / "z/link").symlink_to("large")
    (source / "z/loop").symlink_to("loop")
    label = cluster.publish_directory(source).label
    code = """
        import time, pinch
        from unittest import mock
        from pinch.model.manifest import PageMissingError

        dataset = pinch.open()
        # Read-ahead may have cached the page, and the script would then resolve the paths itself.
        error = PageMissingError(mock.Mock())
        with mock.patch.object(type(dataset), "get_regular_file", side_effect=error) as lookup:
            dataset.prefetch(["z/absent", "z", "z/loop", ("z/link", 500_000, 10**30)])
        assert lookup.call_count == 4
        file, buffer = dataset.get_file("z/large"), memoryview(bytearray(1))
        while not dataset.reader.peek_into(file, 999_999, buffer):
            time.sleep(0.01)
    """
    outcome = Analysis(cluster, label, code, tmp_path, ["--no-mount", "--max-fetch", "100%"]).finish()
    assert outcome.report["predictors"]["hint"]["prefetched_blocks"] > 0
