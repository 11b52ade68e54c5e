"""A notebook's reads have no timeout, so it must be told why one never completes."""

from jupyter_client.manager import start_new_kernel

from tests.faults.test_living_readers import remove_by_force, try_deletion
from tests.support.trees import create_random_bytes
from tests.support.waiting import TIMEOUT_SECONDS, wait_until


def test_notebook_is_registered_and_told_of_a_forced_deletion(cluster, tmp_path):
    version = cluster.publish_files({"signal.bin": create_random_bytes(12 << 20, 1)})
    log_file = tmp_path / "kernel.log"
    with log_file.open("w") as log:
        manager, client = start_new_kernel(TIMEOUT_SECONDS, env=cluster.environment, stderr=log)
    messages = []

    def has_notice():
        while client.iopub_channel.msg_ready():
            messages.append(client.get_iopub_msg()["content"].get("text", ""))
        return f"{version.label} was deleted" in "".join(messages) + log_file.read_text()

    try:
        client.execute_interactive(f"import pinch; dataset = pinch.open({version.label!r})")
        assert not try_deletion(cluster, version)
        remove_by_force(cluster, version)
        client.execute("len(dataset.open('signal.bin').read())")
        wait_until(has_notice, "the notice")
    finally:
        client.stop_channels()
        manager.shutdown_kernel(now=True)
