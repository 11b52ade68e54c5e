"""One node's wall clock is far off, as in the promise check that found the failures."""

import pytest

from tests.support.cluster import create_dataset_name
from tests.support.trees import create_random_files
from tests.support.waiting import wait_until
from tests.support.wire import Run, send_request

FILES = create_random_files(10, 5000, 0)


@pytest.mark.parametrize(("name", "days"), [("metadata-0", -400), ("metadata-0", 400), ("storage-0", 40)])
def test_publishes_and_runs_survive_one_wrong_clock(create_cluster, tmp_path, name, days):
    cluster = create_cluster(2, embedded_metadata=False, revocation_interval_seconds=0.2)
    version = cluster.publish_files(FILES)
    (tmp_path / "sitecustomize.py").write_text(
        f"import time\nget_time = time.time\ntime.time = lambda: get_time() + {days} * 86400\n"
    )
    cluster.kill_nodes(name)
    cluster.start_node(
        name, ["sh", "-c", 'PYTHONPATH="$0${PYTHONPATH:+:$PYTHONPATH}" exec "$@"', str(tmp_path)]
    )
    cluster.wait_until_healthy()

    def are_capabilities_accepted():
        """The first replica issues the token and the capability."""
        token = cluster.run_pinch("token", "create", "--role", "publish", "--all-datasets").stdout.strip()
        if (
            send_request(
                cluster.config, cluster.config.metadata_addresses[0], "GET", "/v1/tags", token=token
            )[0]
            != 200
        ):
            return False
        run = Run(cluster.config, version.label)
        return all(
            run.request_chunk(node.address, version.root.chunk)[0] == 200 for node in run.cluster_map.nodes
        )

    wait_until(are_capabilities_accepted, "the clocks to agree")
    assert cluster.read_files(cluster.publish_files(FILES, create_dataset_name()).label) == FILES
