"""The field of a loop's records that selects the file: a path, an index, or an open handle."""

import functools
import itertools
from collections.abc import Hashable, Iterable

from pinch.worker.lookahead.files import NameRule, find_name_rule, list_cores
from pinch.worker.lookahead.matching import Pairs
from pinch.worker.lookahead.memory import WORD_BYTES
from pinch.worker.lookahead.objects import MAX_BLOCK_BYTES, Field, load_field
from pinch.worker.lookahead.sequences import Content, Sequence

GROUP_LENGTH = 64  # Keys are read this many at a time.
CACHED_GROUP_COUNT = 64
MAX_KEY_COUNT = 4096
MIN_PAIR_COUNT = 5


class FileKeys:
    """Equal keys select the same file. The first step with a key shows which, so its type is irrelevant."""

    def __init__(self, sequence: Sequence, field: Field | None = None) -> None:
        """With a `field`, the key is the address of that part of each record, and otherwise the value."""
        self.layout = sequence.value_encoding, field
        self.paths: dict[Hashable, str] = {}  # By key.
        self.rule: NameRule | None = None
        self._get_group = functools.lru_cache(CACHED_GROUP_COUNT)(
            functools.partial(read_key_group, sequence, field)
        )

    def get_key(self, index: int) -> Hashable:
        return self._get_group(index // GROUP_LENGTH).get(index)

    def get_path(self, index: int) -> str | None:
        key = self.get_key(index)
        return self.paths.get(key) or (
            self.rule.create_path(key) if self.rule and isinstance(key, str) and key else None
        )

    def fit_rule(self) -> bool:
        """Return whether the keys are names from which the paths follow, so that no file need miss first."""
        texts, paths = [key for key in self.paths if isinstance(key, str)], list(self.paths.values())
        if not texts or len(texts) < len(paths):
            return False
        cores = [parts[0] for parts in list_cores(paths, 1)] if len(paths) > 1 else []
        if texts[0].endswith(paths[0]) or ("/" in texts[0] and paths[0].endswith(texts[0])):
            cores.append(min(texts[0], paths[0], key=len))
        self.rule = next(filter(None, (find_name_rule(texts, paths, core) for core in cores)), None)
        return self.rule is not None

    def add_path(self, index: int, path: str) -> bool:
        """Return whether `path` agrees with the earlier steps that had the same key."""
        key = self.get_key(index)
        return key == key and len(self.paths) < MAX_KEY_COUNT and self.paths.setdefault(key, path) == path


def read_key_group(sequence: Sequence, field: Field | None, group_index: int) -> dict[int, Hashable]:
    indexes = sequence.clip_indexes(group_index * GROUP_LENGTH, (group_index + 1) * GROUP_LENGTH)
    if field is not None:
        keys = load_field(sequence.memory, sequence.resolve_items(indexes), field).tolist()
    elif sequence.value_encoding.content is Content.NAME:
        keys = sequence.read_texts(indexes)
    else:
        keys = sequence.read_values(indexes).tolist()
    return dict(zip(indexes, keys, strict=True))


def find_file_keys(
    sequence: Sequence, siblings: Iterable[Sequence], pairs: Pairs, previous: FileKeys | None
) -> FileKeys | None:
    """Return the field with the fewest values among those that are equal exactly where the steps' files are.

    `previous` belongs to the loop that this one restarts. Its field is preferred, and its files are kept.
    """
    field = sequence.value_encoding.field
    offsets = range(0, MAX_BLOCK_BYTES if field else 0, WORD_BYTES)
    # An address is last, since a pool's workers have their own copies of each object.
    fields = (FileKeys(sequence, (*field[:-1], offset)) for offset in offsets)
    candidates = []
    for candidate in itertools.chain(map(FileKeys, siblings), fields):
        candidates.append(candidate)
        if previous and candidate.layout == previous.layout:
            candidate.paths, candidate.rule = previous.paths.copy(), previous.rule
            if all(candidate.get_path(index) == step.path for index, step in pairs[-MIN_PAIR_COUNT:]):
                return candidate
    # The earliest steps may have matched by chance.
    return choose_file_keys(candidates, sequence, pairs) or choose_file_keys(
        candidates, sequence, pairs[-MIN_PAIR_COUNT:]
    )


def choose_file_keys(candidates: list[FileKeys], sequence: Sequence, pairs: Pairs) -> FileKeys | None:
    path_count = len({step.path for _, step in pairs})
    indexes = sequence.clip_indexes(pairs[0][0], pairs[0][0] + GROUP_LENGTH)
    best, best_count = None, len(indexes)  # A field without a repeated value predicts no file.
    for candidate in candidates:
        candidate.paths, candidate.rule = {}, None
        if all(candidate.add_path(index, step.path) for index, step in pairs):
            if candidate.fit_rule():
                return candidate
            key_count = len(set(map(candidate.get_key, indexes)))
            if len(candidate.paths) == path_count > 1 and key_count < best_count:
                best, best_count = candidate, key_count
    return best
