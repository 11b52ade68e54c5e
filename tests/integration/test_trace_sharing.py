"""Traces reach every metadata replica, and are soft state."""

import shutil

import msgspec
import pytest
from msgspec.structs import replace

from pinch.model.protocol import MAX_TRACE_SEGMENT_BYTES, TraceQuery, TraceSummary, TraceUpload
from tests.support.waiting import wait_until
from tests.support.wire import Run, send_request

QUERY = TraceQuery(b"command", b"program", [b"argument"], [b"file"])


def request_trace(run, address, method, suffix, message=None):
    return send_request(
        run.config, address, method, f"/v1/traces/{run.dataset_id}/{suffix}", message, run.capability
    )


def wait_for_trace(run, summary, segments):
    for address in run.config.metadata_addresses:

        def has_trace(address=address):
            _, body = request_trace(run, address, "POST", "search", QUERY)
            responses = [
                request_trace(run, address, "GET", f"{run.run_id}/{index}") for index in range(len(segments))
            ]
            summaries = msgspec.msgpack.decode(body, type=list[TraceSummary])
            return summaries == [summary] and responses == [(200, segment) for segment in segments]

        wait_until(has_trace, f"the trace on {address}")


@pytest.mark.node_fault
def test_traces_are_copied_between_replicas_and_may_be_deleted(create_cluster):
    cluster = create_cluster(2, embedded_metadata=False)
    version = cluster.publish_files({"a": b"a"})
    run = Run(cluster.config, version.label, QUERY)
    assert run.admission.traces == []
    segments = [b"first", bytes(MAX_TRACE_SEGMENT_BYTES), b"third"]
    for count, (address, segment) in enumerate(
        zip(cluster.config.metadata_addresses, segments, strict=True), 1
    ):
        summary = TraceSummary(run.run_id, QUERY, 1, count, 100, False)
        assert request_trace(run, address, "PUT", run.run_id, TraceUpload(summary, segment))[0] == 200
    summary = replace(summary, is_complete=True)
    assert request_trace(run, address, "PUT", run.run_id, TraceUpload(summary, None))[0] == 200
    wait_for_trace(run, summary, segments)
    assert Run(cluster.config, version.label, QUERY).admission.traces == [summary]

    def restart_without_traces(*names):
        cluster.kill_nodes(*names)
        for name in names:
            shutil.rmtree(cluster.get_data_directory(name) / "traces")
        cluster.start_nodes()

    restart_without_traces("metadata-0")
    wait_for_trace(run, summary, segments)
    restart_without_traces(*cluster.metadata_names)
    assert Run(cluster.config, version.label, QUERY).admission.traces == []


def test_inconsistent_upload_is_refused(cluster):
    with Run(cluster.config, cluster.publish_files({}).label) as run:
        summary = TraceSummary(run.run_id, QUERY, 1, 1, 0, False)
        for upload in (
            TraceUpload(replace(summary, run_id="0" * 32), b""),
            TraceUpload(replace(summary, segment_count=0), b""),
            TraceUpload(replace(summary, segment_count=1 << 62), None),
            TraceUpload(summary, bytes(MAX_TRACE_SEGMENT_BYTES + 1)),
        ):
            assert (
                request_trace(run, cluster.config.metadata_addresses[0], "PUT", run.run_id, upload)[0] == 400
            )
