"""Predicts files that are read in the order in which a text table names them, such as labels.csv.

A row may hold the path, or only parts of it, such as an identifier and a class. One column may select rows.
"""

import itertools
import re
from collections import OrderedDict, deque
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field

from pinch.model.access import Extent
from pinch.model.digest import CHUNK_BYTES, count_blocks
from pinch.model.manifest import MAX_PATH_BYTES, File
from pinch.policy.predictors.base import Observation, Priority, Proposals, wait_for_pages
from pinch.policy.predictors.history import MAX_WHOLE_FILE_BYTES, History
from pinch.policy.predictors.lru import touch_entry
from pinch.policy.predictors.paths import Family, get_family
from pinch.policy.scheduler.plan import Prediction

TABLE_SUFFIXES = (b".csv", b".tsv", b".txt", b".jsonl", b".json")
FIELD_SEPARATOR = re.compile(rb"""["' ]*[,;\t ]["' ]*""")
MAX_TABLE_BYTES = 2 << 20
MAX_TABLE_COUNT = 2
MAX_ROW_BYTES = 1024
MAX_FAMILY_COUNT = 8
MIN_FILE_COUNT = 3
HISTORY_LENGTH = 12
MAX_SKIPPED_ROW_COUNT = 256  # Between two files that are read.
MAX_CANDIDATE_COUNT = 64  # The occurrences of a file's stem that are examined.

Row = list[bytes]
Template = list[bytes | int]  # The parts of a path: constants, and indexes of fields.


def iterate_rows(text: bytes, start: int) -> Iterator[Row]:
    while start < len(text):
        end = text.find(b"\n", start) % (len(text) + 1)
        line = text[start : min(end, start + MAX_ROW_BYTES)].strip(b"\r\t \"',")
        if b";" in line or b"\t" in line:
            line = re.sub(rb"(?<=\d),(?=\d)", b".", line)  # A decimal comma separates no fields.
        yield FIELD_SEPARATOR.split(line)
        start = end + 1


def get_stem(path: bytes) -> bytes:
    return path.rpartition(b"/")[2].partition(b".")[0]


def create_template(row: Row, path: bytes) -> Template:
    """Replace the parts of `path` that equal fields of `row`, longest first."""
    template: Template = [path]
    for index in sorted(range(len(row)), key=lambda index: -len(row[index])):
        for position, part in enumerate(template):
            if isinstance(part, bytes) and len(row[index]) > 1 and row[index] in part:
                before, _, after = part.rpartition(row[index])
                template[position : position + 1] = before, index, after
                break
    return template


def format_path(template: Template, row: Row) -> bytes:
    return b"".join(part if isinstance(part, bytes) else b"".join(row[part : part + 1]) for part in template)


@dataclass(slots=True)
class Selection:
    """Maps rows to paths, and rejects a row unless field `column` is in `values`."""

    template: Template
    column: int = 0
    values: set[bytes] | None = None

    def includes(self, row: Row) -> bool:
        return self.values is None or (self.column < len(row) and row[self.column] in self.values)


def match_paths(text: bytes, paths: list[bytes]) -> tuple[Selection, Iterator[Row]] | None:
    """Return the selection under which the table lists `paths` in order, and the rows after the last."""
    if not text or not get_stem(paths[0]):
        return None
    occurrences = re.finditer(re.escape(get_stem(paths[0])), text)
    for occurrence in itertools.islice(occurrences, MAX_CANDIDATE_COUNT):
        rows = iterate_rows(text, text.rfind(b"\n", 0, occurrence.start()) + 1)
        read_rows, skipped_rows = [next(rows)], []
        template = create_template(read_rows[0], paths[0])
        if any(isinstance(part, bytes) and get_stem(paths[0]) + b"." in part for part in template):
            continue
        if not any(isinstance(part, int) for part in template):
            continue
        for path in paths[1:]:
            for row in itertools.islice(rows, MAX_SKIPPED_ROW_COUNT):
                if format_path(template, row) == path:
                    read_rows.append(row)
                    break
                skipped_rows.append(row)
            else:
                return None
        return fit_selection(template, read_rows, skipped_rows), rows
    return None


def fit_selection(template: Template, read_rows: list[Row], skipped_rows: list[Row]) -> Selection:
    """Choose the column with few values among the rows read that rejects all the others, if there is one."""
    for column, fields in enumerate(zip(*read_rows, strict=False) if skipped_rows else ()):
        selection = Selection(template, column, set(fields))
        if len(set(fields)) <= len(read_rows) // 3 and not any(map(selection.includes, skipped_rows)):
            return selection
    return Selection(template)


@dataclass(slots=True)
class Files:
    paths: deque[bytes] = field(default_factory=lambda: deque(maxlen=HISTORY_LENGTH))
    failure_count: int = 0


class TablePredictor:
    priority = Priority.SHIFT

    def __init__(self, history: History) -> None:
        # Returns the cached start of a file, up to a length.
        self.read_cached: Callable[[File, int], bytes] = lambda file, length: b""
        self._history = history
        self._tables: deque[File] = deque(maxlen=MAX_TABLE_COUNT)
        self._matched_table: tuple[File | None, bytes] = None, b""  # Its text outlasts its cached blocks.
        self._files: OrderedDict[Family, Files] = OrderedDict()

    def propose_plans(self, read: Observation) -> Proposals:
        file, family = read.access.file, get_family(read.access.file.path)
        if read.access.offset:
            return
        if self._tables and file.entry.size <= MAX_WHOLE_FILE_BYTES:
            files = touch_entry(self._files, family, Files, MAX_FAMILY_COUNT)
            if file.path not in files.paths:
                files.paths.append(file.path)
            is_following = any(plan.prediction.key == ("table", family) for plan in read.plans)
            if read.is_absent and len(files.paths) >= MIN_FILE_COUNT and not is_following:
                # A search takes about a millisecond, so its failures back off exponentially.
                is_due = files.failure_count < HISTORY_LENGTH or files.failure_count.bit_count() == 1
                match = self._search_tables(list(files.paths)) if is_due else None
                files.failure_count = 0 if match else files.failure_count + 1
                if match:
                    blocks = MIN_FILE_COUNT * count_blocks(min(file.entry.size, CHUNK_BYTES))
                    extents = self._iterate_files(*match)
                    yield Prediction(
                        "table", Priority.SHIFT, extents, blocks, ("table", family), waste_penalty=1
                    )
        if file.path.endswith(TABLE_SUFFIXES) and file not in self._tables:
            self._tables.append(file)

    def _search_tables(self, paths: list[bytes]) -> tuple[Selection, Iterator[Row]] | None:
        for table in self._tables:
            matched_table, text = self._matched_table
            if table != matched_table:
                text = self.read_cached(table, MAX_TABLE_BYTES)
            if match := match_paths(text, paths) or match_paths(text, paths[-MIN_FILE_COUNT:]):
                if len(text) == min(table.entry.size, MAX_TABLE_BYTES):
                    self._matched_table = table, text
                return match
        return None

    def _iterate_files(self, selection: Selection, rows: Iterator[Row]) -> Iterator[Extent | None]:
        skipped_count = 0
        for row in rows:
            path = format_path(selection.template, row)[:MAX_PATH_BYTES]
            file = None
            if selection.includes(row):
                file = yield from wait_for_pages(self._history.manifest.find_file, path)
            skipped_count = 0 if file else skipped_count + 1
            if skipped_count > MAX_SKIPPED_ROW_COUNT:
                return
            if file:
                yield file, 0, MAX_WHOLE_FILE_BYTES
