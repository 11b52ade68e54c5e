"""A reader and an agent of different releases refuse each other, and a shared agent may be exiting."""

import socket
from concurrent.futures import ThreadPoolExecutor

import msgspec
import pytest

from pinch.common.config import load_client_config
from pinch.common.errors import UnavailableError
from pinch.worker.ipc.channel import decode_packet
from pinch.worker.ipc.launch import Launch, create_listener
from pinch.worker.ipc.settings import AgentSettings
from pinch.worker.shared_agent.address import get_address
from pinch.worker.shared_agent.protocol import launch_shared_run
from tests.support.runs import Analysis

PREAMBLE = """
    import pinch, pytest
    from pinch.worker.ipc.messages import Done

    dataset = pinch.open()
    channel = dataset.reader.client.get_thread_state().channel
"""


@pytest.mark.parametrize("difference, expected_status", [(0, 0), (-1, 69), (1, 69)])
def test_library_refuses_an_agent_with_another_protocol(cluster, tmp_path, difference, expected_status):
    code = f"""
        import contextlib, pinch
        from pinch.worker.ipc import channel

        channel.PROTOCOL_VERSION += {difference}
        with contextlib.suppress(pinch.UnavailableError):
            print(pinch.open().open("rate").read())
    """
    outcome = Analysis(cluster, cluster.publish_files({"rate": b"1"}).label, code, tmp_path).finish(
        expected_status
    )
    assert outcome.stdout == ("" if difference else "b'1'\n")
    assert ("upgrade the older" in outcome.stderr) == bool(difference)


def test_agent_refuses_a_library_that_checks_no_protocol(cluster, tmp_path):
    code = """
    with pytest.raises(pinch.UnavailableError, match="upgrade the older"):
        channel.call(["OpenVersion", dataset.version, None], Done)
    """
    Analysis(cluster, cluster.publish_files({"rate": b"1"}).label, PREAMBLE + code, tmp_path).finish(69)


def test_unknown_reply_is_refused():
    with pytest.raises(UnavailableError, match="different releases"):
        decode_packet(msgspec.msgpack.encode((1, ["LaterReply"])))


def test_unknown_request_fails_the_run_with_the_reason(cluster, tmp_path):
    code = """
    with pytest.raises(pinch.UnavailableError, match="different releases"):
        channel.call(["LaterRequest"], Done)
    """
    analysis = Analysis(cluster, cluster.publish_files({"rate": b"1"}).label, PREAMBLE + code, tmp_path)
    outcome = analysis.finish(69)
    assert "different releases" in outcome.report["failure"] and "Traceback" not in outcome.stderr


def test_run_has_a_private_agent_if_the_shared_one_exits(cluster, tmp_path, monkeypatch):
    monkeypatch.setenv("PINCH_CACHE_DIR", str(tmp_path))
    monkeypatch.setenv("PINCH_CONFIG", cluster.environment["PINCH_CONFIG"])
    launch, address = Launch(AgentSettings(load_client_config(), None), None), f"{get_address()}-run"
    with ThreadPoolExecutor(1) as executor, create_listener(get_address()) as listener:
        future = executor.submit(launch_shared_run, launch, address)
        with listener.accept()[0] as connection:
            connection.recv(1, socket.MSG_PEEK)
    assert future.result() is None
    create_listener(address).close()
