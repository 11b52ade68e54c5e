"""No request of a repair has a size limit that the number of datasets can exceed."""

import itertools
import os
from pathlib import Path

from pinch.model.digest import create_chunk_reference
from pinch.model.messages import Chunk
from pinch.server.storage.chunk_store import ChunkStore
from tests.support.waiting import wait_until

DATASET_IDS = [f"{index:032x}" for index in range(8200)]


def test_group_with_chunks_of_8200_datasets_is_repaired(create_cluster):
    cluster = create_cluster(2)
    cluster.kill_nodes(*cluster.storage_names)
    contents = (b"%d" % index for index in itertools.count())
    data = next(item for item in contents if create_chunk_reference(item).digest[0] == 0)  # The first group.
    chunk, missing_paths = Chunk(create_chunk_reference(data), memoryview(data)), []
    for name in cluster.storage_names:
        store = ChunkStore(cluster.get_data_directory(name))
        store.write_chunks(DATASET_IDS[1], [chunk])
        paths = [Path(store.get_path(item, chunk.reference.digest.hex())) for item in DATASET_IDS]
        if name == "storage-0":  # At the ends of the range, and of the pages.
            missing_paths = [paths[index] for index in (0, 4096, 4097, 4100, 8197, 8199)]
        for path in set(paths) - {paths[1], *missing_paths}:
            path.parent.mkdir(parents=True)
            os.link(paths[1], path)
    for name in cluster.storage_names:
        cluster.start_node(name)
    wait_until(lambda: all(path.exists() for path in missing_paths), "the repair")
