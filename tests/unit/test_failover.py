"""Failover, hedging and waiting for a busy replica."""

import asyncio
import itertools
import math
import socket
import ssl

import pytest

from pinch.common.errors import AdmissionError, NotFoundError, UnavailableError
from pinch.common.transport import failover
from pinch.common.transport.failover import (
    BusyError,
    ConnectionFailedError,
    NoResponseError,
    send_with_failover,
)
from pinch.model.protocol import AdmissionRequest
from pinch.worker.agent import admission
from pinch.worker.agent.metadata_client import MetadataClient

SILENT = object()


class Replicas:
    """Each replica gives its outcomes in order, and then repeats the last."""

    def __init__(self, **outcomes):
        self.outcomes = outcomes
        self.addresses = list(outcomes)
        self.requests = []

    async def send_request(self, address):
        self.requests.append(address)
        outcomes = self.outcomes[address]
        outcome = outcomes.pop(0) if len(outcomes) > 1 else outcomes[0]
        if outcome is SILENT:
            await asyncio.Event().wait()
        if isinstance(outcome, Exception):
            raise outcome
        return outcome

    async def call(
        self, timeout_seconds=60, hedge_delay_seconds=60, unreachable_timeout_seconds=math.inf, **options
    ):
        return await send_with_failover(
            self.addresses,
            self.send_request,
            timeout_seconds,
            hedge_delay_seconds,
            unreachable_timeout_seconds,
            **options,
        )


async def test_silent_and_failed_replicas_are_passed_and_the_answering_one_comes_first():
    replicas = Replicas(a=[SILENT], b=[ConnectionFailedError("b")], c=[UnavailableError("c"), b"reply"])
    assert await replicas.call(hedge_delay_seconds=0.01) == b"reply"
    assert replicas.addresses[0] == "c"
    assert replicas.requests.count("a") == 1


@pytest.mark.parametrize(("is_responsive", "expected_requests"), [(True, ["a"]), (False, ["a", "b"])])
async def test_a_replica_that_answers_other_requests_is_hedged_later(
    monkeypatch, is_responsive, expected_requests
):
    monkeypatch.setattr(failover, "RESPONSIVE_HEDGE_DELAY_SECONDS", 60)
    replicas, progress = Replicas(a=[SILENT], b=[b"reply"]), itertools.count(step=is_responsive)
    call = replicas.call(hedge_delay_seconds=0, get_progress=lambda _: next(progress))
    task = asyncio.create_task(call)
    await asyncio.wait([task], timeout=0.1 if is_responsive else None)
    assert replicas.requests == expected_requests
    task.cancel()


async def test_a_responsive_replica_is_hedged_too(monkeypatch):
    monkeypatch.setattr(failover, "RESPONSIVE_HEDGE_DELAY_SECONDS", 0.01)
    replicas, progress = Replicas(a=[SILENT], b=[b"reply"]), itertools.count()
    assert await replicas.call(hedge_delay_seconds=0, get_progress=lambda _: next(progress)) == b"reply"


async def test_rounds_are_at_least_the_minimum_backoff_apart():
    replicas = Replicas(a=[UnavailableError("a")], b=[UnavailableError("b")])
    with pytest.raises(UnavailableError):
        await send_with_failover(
            replicas.addresses, replicas.send_request, 0.3, 60, 0, min_backoff_seconds=60
        )
    assert replicas.requests.count("b") <= 1


async def test_an_error_that_every_replica_would_give_is_not_retried():
    replicas = Replicas(a=[NotFoundError("absent")], b=[b"reply"])
    with pytest.raises(NotFoundError):
        await replicas.call()


async def test_refused_connections_fail_early_and_name_each_replica():
    replicas = Replicas(a=[ConnectionFailedError("a refused")], b=[ConnectionFailedError("b refused")])
    with pytest.raises(UnavailableError, match="a refused; b refused"):
        await replicas.call(unreachable_timeout_seconds=0)
    assert replicas.requests == ["a", "b"]


async def test_silence_fails_at_the_timeout():
    with pytest.raises(NoResponseError, match="the request to a timed out"):
        await Replicas(a=[SILENT]).call(timeout_seconds=0.01)
    with pytest.raises(NoResponseError, match="the request to b timed out"):
        await Replicas(a=[ConnectionFailedError("a refused")], b=[SILENT]).call(timeout_seconds=1)


async def test_a_reported_error_is_not_silence():
    with pytest.raises(UnavailableError, match="no quorum") as caught:
        await Replicas(a=[UnavailableError("no quorum")], b=[SILENT]).call(timeout_seconds=1)
    assert not isinstance(caught.value, NoResponseError)


async def test_only_the_busy_replica_is_asked_again():
    replicas = Replicas(a=[BusyError("full", 0.01)] * 3 + [b"reply"], b=[b"other"])
    assert await replicas.call() == b"reply"
    assert replicas.requests == ["a"] * 4


async def test_a_replica_that_stays_busy_refuses_the_run(monkeypatch):
    monkeypatch.setattr(failover, "MAX_BUSY_SECONDS", 0.05)
    with pytest.raises(AdmissionError, match=r"overloaded.*full"):
        await Replicas(a=[BusyError("full", 0.01)]).call()


async def test_admitted_task_waits_longer_for_a_busy_replica(monkeypatch):
    monkeypatch.setattr(failover, "MAX_BUSY_SECONDS", 0)
    assert await Replicas(a=[BusyError("full", 0.01)] * 3 + [b"reply"]).call(min_busy_seconds=60) == b"reply"


async def test_a_replica_that_leaves_the_connection_in_its_backlog_refuses_the_run(monkeypatch):
    monkeypatch.setattr(admission, "ADMISSION_TIMEOUT_SECONDS", 0.1)
    with socket.create_server(("127.0.0.1", 0)) as listener:
        address = f"127.0.0.1:{listener.getsockname()[1]}"
        metadata = MetadataClient([address], ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT))
        with pytest.raises(AdmissionError, match=f"overloaded.*{address} timed out"):
            await admission.request_admission(metadata, "token", AdmissionRequest("a", "", "0" * 32, None))
        metadata.close()
