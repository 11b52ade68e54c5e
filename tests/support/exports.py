"""Exports in the test's own process."""

from pinch.tools.cluster.administration import call_cluster
from pinch.tools.datasets.directory import create_selection
from pinch.tools.datasets.export import export_selection
from pinch.tools.datasets.fetcher import open_fetcher
from pinch.tools.datasets.tree import VersionTree
from pinch.tools.process_pool import BatchProcessPool


def describe_tree(directory):
    return {
        path.relative_to(directory): (
            path.lstat().st_mode,
            path.lstat().st_mtime_ns,
            path.is_file() and path.read_bytes(),
        )
        for path in directory.rglob("*")
    }


def export_version(
    cluster,
    label,
    destination,
    process_count=1,
    report_progress=lambda *_: None,
    deletes=False,
    path=b"",
    exclude=(),
):
    async def export(metadata):
        async with open_fetcher(metadata, label, 60) as fetcher:
            selection = await create_selection(VersionTree(fetcher), path, exclude, bytes(destination))
            pool = BatchProcessPool(cluster.config, metadata, process_count)
            return await export_selection(pool, selection, deletes, report_progress)

    return call_cluster(export, cluster.config)
