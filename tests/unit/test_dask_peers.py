"""Clients that connect at once share one scan of the machine's sockets."""

from types import SimpleNamespace

from pinch.worker.client import dask_peers


def test_scan_is_repeated_only_for_a_new_connection_or_after_its_lifetime(monkeypatch):
    pids, scan_times, clock = {5001: 1, 5002: 2}, [], SimpleNamespace(seconds=1e12)

    def list_connections(kind):
        scan_times.append(clock.seconds)
        return [
            SimpleNamespace(laddr=("127.0.0.1", port), raddr=("127.0.0.1", 8786), pid=pid)
            for port, pid in pids.items()
        ]

    def find_pid(port):
        return dask_peers.find_client_pid(f"tcp://127.0.0.1:{port}", "tcp://127.0.0.1:8786")

    monkeypatch.setattr(dask_peers.psutil, "net_connections", list_connections)
    monkeypatch.setattr(dask_peers, "time", SimpleNamespace(monotonic=lambda: clock.seconds), raising=False)
    monkeypatch.setattr(dask_peers, "_last_scan", (0.0, {}), raising=False)
    assert (find_pid(5001), find_pid(5002), len(scan_times)) == (1, 2, 1)
    pids[5003] = 3
    assert (find_pid(5003), len(scan_times)) == (3, 2)
    pids[5001], clock.seconds = 4, clock.seconds + 2
    assert (find_pid(5001), find_pid(5004)) == (4, None)
