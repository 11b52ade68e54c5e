"""What a node logs of the errors that its event loop reports."""

import asyncio
import contextlib
import logging

import pytest
import uvloop

from pinch.common.transport.loop_exceptions import log_loop_exception
from pinch.server.node import runner
from pinch.tools.cluster import administration


@pytest.mark.parametrize(
    ("reason", "error_count"),
    [("unable to perform operation on <TCPTransport closed=True>; the handler is closed", 0), ("other", 1)],
)
async def test_only_a_write_to_a_closed_tls_connection_is_no_error(caplog, reason, error_count):
    context = {"message": "Fatal error on SSL protocol", "exception": RuntimeError(reason)}
    log_loop_exception(asyncio.get_running_loop(), context)
    assert sum(record.levelno >= logging.ERROR for record in caplog.records) == error_count


def test_event_loop_of_a_node_logs_no_error_for_a_closed_tls_connection(caplog):
    async def report_error():
        context = {
            "message": "Fatal error on SSL protocol",
            "exception": RuntimeError("the handler is closed"),
        }
        asyncio.get_running_loop().call_exception_handler(context)

    uvloop.run(runner._serve_until_signal(report_error()))
    assert [record.message for record in caplog.records if record.levelno >= logging.ERROR] == []


def test_event_loop_of_a_command_logs_no_error_for_a_closed_tls_connection(caplog, monkeypatch):
    async def report_error(metadata):
        context = {
            "message": "Fatal error on SSL protocol",
            "exception": RuntimeError("the handler is closed"),
        }
        asyncio.get_running_loop().call_exception_handler(context)

    monkeypatch.setattr(administration, "connect_cluster", contextlib.nullcontext)
    administration.call_cluster(report_error, config=object())
    assert not [record for record in caplog.records if record.levelno >= logging.ERROR]
