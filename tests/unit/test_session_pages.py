"""The manifest pages and traces of a run's sessions, against a cluster that answers when it is told to."""

import asyncio
import contextlib
import random
import stat
from types import SimpleNamespace
from unittest.mock import Mock

import msgspec
import pytest

from pinch.model.access import Access
from pinch.model.digest import DIGEST_BYTES
from pinch.model.manifest import Entry, Manifest, PageMissingError, build_manifest, decode_page
from pinch.model.protocol import Admission, Version
from pinch.model.trace import MAX_ACCESS_COUNT
from pinch.policy.inference.protocol import FRAME_HEADER
from pinch.policy.scheduler.budget import divide_budget
from pinch.policy.scheduler.scheduler import Scheduler
from pinch.worker.agent.inference import InferenceHost
from pinch.worker.agent.session import Services, Session
from pinch.worker.agent.session_memory import limit_session_memory
from pinch.worker.client.reader import DECODED_PAGE_COUNT, VersionReader
from tests.faults.test_known_issues import check_symptom, mark_known_issue

BUDGET = divide_budget(16 << 20, 16 << 20)
DIRECTORY = Entry(stat.S_IFDIR | 0o755, 0, 0)


class Run:
    def __init__(self):
        self.pages, self.transfers = {}, []
        settings = SimpleNamespace(
            config=SimpleNamespace(token=""),
            max_fetch="100%",
            earlier_read_bytes=0,
            is_prefetch_enabled=True,
            trace_query=None,
        )
        fetcher = SimpleNamespace(start_transfer=self.transfers.append)
        self.record = SimpleNamespace(bytes_fetched=0)
        metadata = SimpleNamespace(addresses=[])
        self.services = Services(settings, BUDGET, None, fetcher, metadata, self.record, lambda: None, None)

    def open_session(self, paths):
        entries = {b"": DIRECTORY}
        for path in paths:
            entries[path] = Entry(stat.S_IFREG | 0o644, 5000, 0, random.Random(path).randbytes(DIGEST_BYTES))
            while path := path.rpartition(b"/")[0]:
                entries[path] = DIRECTORY
        root = build_manifest(entries.items(), self.pages.__setitem__)
        version = Version("study", "0" * 32, 1, root, 0, len(paths), 0)
        session = Session(
            self.services, Admission(version, "", None, self.pages[root.chunk], []), "0" * 32, 0
        )
        session.pages.start_prefetch()
        return session

    async def deliver_pages(self):
        while self.transfers:
            transfer = self.transfers.pop(0)
            transfer.receiver.get_views(range(1))[0][:] = self.pages[transfer.chunk]
            transfer.receiver.complete_blocks(range(1), b"")
            await asyncio.sleep(0)

    async def call_for_reader(self, session, query, argument):
        while True:
            try:
                return query(argument)
            except PageMissingError as error:
                session.pages.call_after_load(error.chunk, lambda: None, lambda: True)
                await self.deliver_pages()


def create_reader_manifest(session):
    return Manifest(session.version.root, lambda chunk: decode_page(session.pages.get_requested_data(chunk)))


async def test_datasets_share_the_budget_for_pages_and_traces():
    run, sessions = Run(), []
    for index in range(8):
        paths = [b"%d-%06d" % (index, number) for number in range(4000)]
        sessions.append(session := run.open_session(paths))
        for path in paths[::100]:
            file = await run.call_for_reader(session, create_reader_manifest(session).find_file, path)
        for number in range(2 * MAX_ACCESS_COUNT):
            session.traces.library.record_access(Access(0, file, 0, 1, index + number / 10**6))
    caches = {session.pages._pages for session in sessions}
    assert sum(chunk.size for cache in caches for chunk in run.pages if chunk in cache) <= BUDGET.page_bytes
    segments = [item[2] for session in sessions for item in session.traces.library.get_loaded_segments()]
    assert sum(segment.memory_bytes for segment in segments) <= BUDGET.trace_bytes


async def test_state_of_all_datasets_fits_the_budget():
    run, sessions = Run(), []
    run.services.scheduler = scheduler = Scheduler(BUDGET)
    for index in range(40):
        sessions.append(session := run.open_session([path := b"%d" % index]))
        file = await run.call_for_reader(session, session.manifest.find_file, path)
        session.last_read_time = index
        for number in range(MAX_ACCESS_COUNT - 1):
            session.traces.library.record_access(Access(0, file, 0, 1, index + number / 10**6))
        for stream in range(300):  # Each is a visit.
            session.predictors.observe(Access(stream, file, 0, 1, index), None)
        paid_bytes = limit_session_memory(sessions, BUDGET)
    segment_sizes = [session.traces.library.open_segment.memory_bytes for session in sessions]
    assert segment_sizes[-1] and sum(segment_sizes) < BUDGET.metadata_bytes
    assert sum(len(session.predictors._history.all_visits) for session in sessions) < 40 * 300 / 2
    assert sum(segment_sizes[:-1]) < paid_bytes < BUDGET.total_bytes
    for session in sessions:  # No access is lost, and a released session still works.
        assert session.traces.library.closed_segment_count or len(session.traces.library.open_segment)
        file = await run.call_for_reader(session, session.get_file, 1)
        session.predictors.observe(Access(0, file, 0, 1, 40), scheduler.record_read(0, range(1)))


@mark_known_issue("each reader has its own decoded pages of each dataset")
def test_decoded_pages_of_a_reading_process_do_not_grow_with_its_datasets(monkeypatch):
    run, readers = Run(), []
    monkeypatch.setattr(VersionReader, "_fetch_page_data", lambda self, chunk: run.pages[chunk])
    for index in range(20):
        paths = [b"%d-%06d" % (index, number) for number in range(4000)]
        version = run.open_session(paths).version
        client = Mock()
        client.get_thread_state().channel.call.return_value = SimpleNamespace(
            version=version, run_id="", file_id_base=0, path_log=b""
        )
        readers.append(VersionReader(client, "study"))
        assert all(map(readers[-1].manifest.find_file, paths[::100]))
    page_count = sum(reader.manifest._get_page.cache_info().currsize for reader in readers)
    check_symptom(page_count > 4 * DECODED_PAGE_COUNT, page_count)


async def test_guessed_pages_that_evict_each_other_cause_no_storm():
    async def measure_traffic(guess_count):
        """A plan looks up `guess_count` later files before each read."""
        run = Run()
        session = run.open_session(paths)
        for index, path in enumerate(order[:300]):
            for later_path in order[300 + index * guess_count :][:guess_count]:
                try:
                    session.manifest.find_file(later_path)
                except PageMissingError:
                    await run.deliver_pages()
            await run.call_for_reader(session, create_reader_manifest(session).find_file, path)
        return run.record.bytes_fetched

    paths = [b"%06d" % number for number in range(40_000)]
    order = random.Random(0).sample(paths, 3000)
    assert await measure_traffic(4) < 2.5 * await measure_traffic(0)


async def request_lookahead_pages(session, chunks):
    """Send the prediction process's message to the agent."""
    reader, text = asyncio.StreamReader(), msgspec.json.encode(["pages", chunks])
    reader.feed_data(FRAME_HEADER.pack(len(text), 0) + text)
    reader.feed_eof()
    with pytest.raises(asyncio.IncompleteReadError):
        await InferenceHost._serve_process(SimpleNamespace(_session=session), reader, None)


async def test_lookahead_pages_that_evict_each_other_cause_no_storm():
    run = Run()
    session = run.open_session([b"%06d" % number for number in range(40_000)])
    chunks, generator = (
        [chunk for chunk in run.pages if chunk != session.version.root.chunk],
        random.Random(0),
    )
    for _ in range(10):
        for chunk in generator.sample(chunks, len(chunks)):
            await request_lookahead_pages(session, [chunk])
            await run.deliver_pages()
    assert 1 <= run.record.bytes_fetched / sum(chunk.size for chunk in chunks) < 2.5


@pytest.mark.xfail(strict=True, raises=PageMissingError, reason="guesses spend the allowance of lookahead")
async def test_lookahead_gets_an_evicted_page_that_a_guess_does_not():
    run, paths = Run(), [b"%06d" % number for number in range(40_000)]
    session = run.open_session(paths)
    for path in paths[::100] * 2:  # Guesses fetch every page, and spend the allowance.
        for _ in range(4):
            with contextlib.suppress(PageMissingError):
                session.manifest.find_file(path)
            await run.deliver_pages()
    with pytest.raises(PageMissingError) as error:
        session.manifest.find_file(paths[20_000])
    assert not run.transfers
    await request_lookahead_pages(session, [error.value.chunk])
    await run.deliver_pages()
    assert session.pages.get_requested_data(error.value.chunk) == run.pages[error.value.chunk]


async def test_file_in_a_very_deep_directory_is_found():
    run, path = Run(), b"a/" * 2000 + b"f"
    session = run.open_session([path])
    file = await run.call_for_reader(session, session.manifest.find_file, path)
    assert await run.call_for_reader(session, session.get_file, file.ordinal) == file
