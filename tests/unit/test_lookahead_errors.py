"""An exception in lookahead costs only the search or the track that raised it."""

import os
import random

import pytest

from pinch.policy.inference.source import Read
from pinch.worker.lookahead.engine import Lookahead
from pinch.worker.lookahead.processes import RunProcesses
from pinch.worker.lookahead.search import Search
from pinch.worker.lookahead.tracks import Track


@pytest.mark.parametrize(("owner", "name"), [(Search, "start_pass"), (Track, "add_visit")])
def test_later_reads_are_followed_after_an_exception(monkeypatch, owner, name):
    calls = []

    def raise_error(*arguments):
        calls.append(arguments)
        raise MemoryError

    monkeypatch.setattr(owner, name, raise_error)
    lookahead, generator = Lookahead(RunProcesses(os.getpid()), None), random.Random(0)
    lookahead.ignored_errors = (Exception,)
    for _ in range(30):
        read = Read("signal.bin", 1 << 30, generator.randrange(1 << 29), 4096, os.getpid(), False, True)
        lookahead.add_reads([read], [], 1)
        lookahead.advance_search()
        assert not list(lookahead.iterate_forecasts())
    assert len(calls) > 1
