"""Consumes reads, decides when to fit each target again, and produces forecasts."""

import contextlib
import itertools
import math
from collections import OrderedDict
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field

from pinch.policy.inference.catalog import Catalog
from pinch.policy.inference.columns import Column, PageCache
from pinch.policy.inference.model import Model
from pinch.policy.inference.projection import Projection, project_model, project_shift
from pinch.policy.inference.protocol import MAX_FORECAST_EXTENTS, Forecast
from pinch.policy.inference.search import (
    CONCLUSIVE_BITS,
    MIN_EVIDENCE_BITS,
    Search,
    is_acceptable,
    is_conclusive,
    is_group_start,
)
from pinch.policy.inference.selections import choose_best
from pinch.policy.inference.shifts import MIN_CONFIDENT_COUNT, Shift, find_shift
from pinch.policy.inference.source import Extent, Read, Source
from pinch.policy.inference.targets import GridTarget, Location, Target
from pinch.policy.inference.transfer import find_substitution, iterate_successors, transfer_model
from pinch.policy.inference.update import create_model
from pinch.policy.inference.visits import ALL_AXES, History

MAX_TRACK_COUNT = 16
MAX_MODEL_COUNT = 6  # For one target: streams may each follow their own group.
TRANSFER_SOURCE_COUNT = 3
MAX_CHECK_INTERVAL = 128  # Visits between two fits of a model that predicts well.
EAGER_SEARCH_COUNT = 12  # After this many searches without a result, the interval between them grows.
ESTABLISHED_BITS = 40
MAX_FOLLOW_COUNT = 6  # Fits with an established relation alone, before others are searched.
LOAD_COUNTS = (6, 12)  # A large index is scanned in steps, with a forecast after each.
BITS_PER_CONFIDENT_ROW = 2
MAX_CONFIDENT_ROWS = 48
MAX_REORDER_COUNT = 128
MIN_SHIFT_SCORE = 4
ACCURACY_VISIT_COUNT = 32
MAX_SUCCESSOR_INDEX_BYTES = 1 << 20
SUCCESSOR_VISIT_FRACTION = 1 / 24  # How much of the next subject to fetch on speculation.


@dataclass
class Track:
    """The state of inference for one target."""

    history: History
    models: dict[int, Model] = field(default_factory=dict)  # By forecast ID, oldest first.
    best_bits: float = 0
    selection_start_count: int = 0  # The visit count at which the selection last changed.
    next_check_count: int = 0
    next_search_count: int = 2
    last_miss_count: int = 0  # The visit count at the last read that no mechanism had prefetched.
    inconclusive_fit_count: int = 0  # Fits since the last that gave good evidence.
    earlier_visit_count: int = 0  # Of the targets from which its model was carried over.
    successor_extents: list[Extent] | None = None
    shift: Shift | None = None
    shift_forecast_id: int = -1
    next_shift_count: float = math.inf  # The visit count at which the shift's forecast is extended.

    @property
    def model(self) -> Model | None:
        return next(reversed(self.models.values()), None)

    @property
    def is_accurate(self) -> bool:
        visits = itertools.islice(reversed(self.history.visits), ACCURACY_VISIT_COUNT)
        return sum(visit.is_predicted is False for visit in visits) <= ACCURACY_VISIT_COUNT // 4

    @property
    def is_shift_conclusive(self) -> bool:
        """Whether the reader repeats many positions of an earlier pass, which leaves no role for an index."""
        shift = self.shift
        if shift is None or shift.score < MIN_CONFIDENT_COUNT:
            return False
        axes = {model.relation.axis for model in self.models.values()} - {ALL_AXES, shift.axis}
        return any(len({cell[axis] for cell in shift.template}) > MIN_CONFIDENT_COUNT for axis in axes)


class Engine:
    """Content is untrusted, so an exception in one file's decoder or one target's fit only skips it."""

    def __init__(self, source: Source, ignored_errors: tuple[type[Exception], ...] = (Exception,)) -> None:
        self._source = source
        self._ignored_errors = ignored_errors
        self._catalog = Catalog(source)
        self._cache = PageCache()
        self._tracks: OrderedDict[tuple[str, str], Track] = OrderedDict()
        self._seen_paths: dict[str, None] = {}
        self._forecast_ids = itertools.count()
        self._new_paths: list[str] = []
        self._touched_tracks: dict[int, Track] = {}

    @property
    def has_work(self) -> bool:
        return bool(self._new_paths or self._touched_tracks)

    def list_columns(self) -> list[Column]:
        return list(itertools.chain.from_iterable(self._catalog.get_tables(lambda column: False)))

    def add_reads(self, reads: list[Read]) -> list[tuple[Read, Location]]:
        """Return what the reads touch in arrays."""
        paths = {read.path: self._catalog.get_owner_path(read.path) for read in reads}
        new_paths = [path for path in dict.fromkeys(paths.values()) if path not in self._seen_paths]
        self._seen_paths = dict.fromkeys([*self._seen_paths, *new_paths][-256:])
        self._new_paths += new_paths
        locations = []
        for path, group in itertools.groupby(reads, lambda read: paths[read.path]):
            with contextlib.suppress(*self._ignored_errors):
                for read, location in self._catalog.locate_reads(path, list(group)):
                    target, position = location
                    track = self._get_track(target)
                    track.history.add_read(read, position)
                    if read.is_missed:
                        track.last_miss_count = track.history.visit_count
                    self._touched_tracks[id(track)] = track
                    locations.append((read, location))
        return locations

    def update_tracks(
        self, is_followed: Callable[[Target], bool] = lambda target: False
    ) -> Iterator[Forecast]:
        """Yield each forecast as soon as it is ready. A later one may replace it.

        A target for which `is_followed` holds has other forecasts, and keeps these only while they are right.
        """
        new_paths, touched = self._new_paths, self._touched_tracks
        self._new_paths, self._touched_tracks = [], {}
        for path in new_paths[-TRANSFER_SOURCE_COUNT:]:
            with contextlib.suppress(*self._ignored_errors):
                yield from self._transfer_models(path)
        for track in reversed(touched.values()):
            with contextlib.suppress(*self._ignored_errors):
                if track.is_accurate or not is_followed(track.history.target):
                    yield from self._update_track(track)
                elif track.models:
                    yield Forecast(next(self._forecast_ids), list(track.models), [], 0, 0, False)
                    track.models.clear()

    def _get_track(self, target: Target) -> Track:
        key = (target.path, target.name)
        if key not in self._tracks:
            # A track would keep the memory of a decoder that the catalog has dropped.
            kept = [item for item in self._tracks.items() if self._catalog.has_decoder(item[0][0])]
            self._tracks = OrderedDict([*kept, (key, Track(History(target)))][-MAX_TRACK_COUNT:])
        self._tracks.move_to_end(key)
        self._tracks[key].history.target = target
        return self._tracks[key]

    def _update_track(self, track: Track) -> Iterator[Forecast]:
        history = track.history
        has_misprediction = history.take_misprediction()
        count, previous = history.visit_count, track.model
        if has_misprediction or count >= track.next_shift_count:
            yield from self._forecast_shift(track)
        if track.is_shift_conclusive:
            return
        # A shift that is only roughly right hides the misses that would start a search.
        is_due = (previous or track.shift_forecast_id >= 0) and count >= track.next_check_count
        if not history.visits or not (has_misprediction or is_due):
            return
        if previous is None and count - track.last_miss_count > ACCURACY_VISIT_COUNT:
            return  # Another mechanism predicts the reads.
        may_search = count >= track.next_search_count
        if not may_search and track.inconclusive_fit_count > EAGER_SEARCH_COUNT:
            return
        track.next_check_count = count + 4
        if may_search:
            track.inconclusive_fit_count += 1
            track.next_search_count = (
                count + 1 + max(track.inconclusive_fit_count - EAGER_SEARCH_COUNT, 0) ** 2 // 4
            )
        search = Search(self._catalog, self._cache, history, has_misprediction)
        previous = next(
            (model for model in reversed(track.models.values()) if model.stream == history.stream), previous
        )
        best = search.follow_model(previous) if previous else None
        is_established = track.best_bits >= ESTABLISHED_BITS
        best = best if is_acceptable(best) or (is_established and is_group_start(best)) else None
        if (
            may_search
            and not is_conclusive(best)
            and not (is_established and track.inconclusive_fit_count <= MAX_FOLLOW_COUNT)
        ):
            rival = search.search_models()
            # Each further search is one more chance of a coincidence.
            required_bits = (
                CONCLUSIVE_BITS / 2
                if is_established
                else MIN_EVIDENCE_BITS + track.inconclusive_fit_count // 3
            )
            best = choose_best([best, rival if rival and rival.bits >= required_bits else None])
        if best is None:
            return
        if best.bits >= CONCLUSIVE_BITS / 2:
            track.inconclusive_fit_count = track.next_search_count = 0
        track.best_bits = max(track.best_bits, best.bits)
        table = search.get_table(best.evidence.page.table_rows)
        yield from self._issue_forecasts(track, create_model(best, previous, history, table))

    def _forecast_shift(self, track: Track) -> Iterator[Forecast]:
        history, previous = track.history, track.shift
        target, track.next_shift_count = history.target, math.inf
        if not (isinstance(target, GridTarget) and target.is_packed and history.visits):
            return
        recent = list(itertools.islice(reversed(history.visits), 64))
        unexplained_count = sum(visit.is_predicted is not None for visit in recent)
        if track.shift_forecast_id < 0 and 8 * unexplained_count < len(recent):
            return  # A trace explains nearly every read.
        stream_count = len({visit.stream for visit in recent})
        shift = track.shift = find_shift([visit.cell for visit in history.visits], stream_count)
        if shift is None or shift.score < MIN_SHIFT_SCORE or (track.models and not track.is_shift_conclusive):
            return
        projection = project_shift(shift, target)
        interval = max(history.visit_count // 2, MIN_CONFIDENT_COUNT)  # Early fits may be coincidences.
        if not projection.is_complete:
            interval = min(interval, len(projection.row_ends) // 3 + 1)
        track.next_shift_count = history.visit_count + interval
        replaced_ids = [track.shift_forecast_id, *track.models]
        track.shift_forecast_id = next(self._forecast_ids)
        yield Forecast(
            track.shift_forecast_id,
            replaced_ids,
            projection.extents,
            max(projection.row_ends[: shift.confident_count], default=0),
            3,
            previous is not None and (previous.axis, previous.distance) == (shift.axis, shift.distance),
            source="shift.chunks",
        )

    def _transfer_models(self, path: str) -> Iterator[Forecast]:
        """If `path` is another subject's index or target, start there with a model that worked."""
        sources = [
            track for track in reversed(self._tracks.values()) if track.best_bits and track.history.visits
        ]
        for track in sources[:TRANSFER_SOURCE_COUNT]:
            model, target = track.model, track.history.target
            assert model is not None
            for old_path in dict.fromkeys([*(column.path for column in model.get_columns()), target.path]):
                substitution = find_substitution(old_path, path)
                transferred = transfer_model(self._catalog, self._cache, model, target, substitution)
                if transferred and not (new_track := self._get_track(transferred[1])).models:
                    new_track.best_bits = track.best_bits
                    new_track.earlier_visit_count = track.earlier_visit_count + track.history.visit_count
                    yield from self._issue_forecasts(new_track, transferred[0])

    def _issue_forecasts(self, track: Track, model: Model) -> Iterator[Forecast]:
        history = track.history
        if all(other.selection != model.selection for other in track.models.values()):
            track.selection_start_count = history.visit_count
        for load_count in LOAD_COUNTS:
            projection = project_model(model, history.target, MAX_FORECAST_EXTENTS, load_count)
            if not projection.is_interrupted or load_count == LOAD_COUNTS[-1]:
                break
            yield self._create_forecast(track, model, projection)
        # A group that has just ended explains one visit as well as the group that has just begun.
        if not projection.extents and track.models and model.evidence_bits < CONCLUSIVE_BITS / 2:
            return
        # Early fits sharpen the model, and raise the confidence faster than the scheduler would.
        interval = min(max(history.visit_count - track.selection_start_count, 2), MAX_CHECK_INTERVAL)
        if not projection.is_complete:
            interval = min(interval, len(projection.row_ends) // 3 + 1)
        track.next_check_count = history.visit_count + (0 if projection.is_interrupted else interval)
        needs_successor = projection.is_complete and history.visit_count > 4 and len(model.labels) < 2
        if needs_successor and track.successor_extents is None and track.best_bits >= ESTABLISHED_BITS:
            yield self._create_forecast(track, model, projection)
            track.successor_extents = self._predict_successor(track, model, len(projection.row_ends))
            if not track.successor_extents:
                return
        if needs_successor:
            projection.extents += (track.successor_extents or [])[
                : MAX_FORECAST_EXTENTS - len(projection.extents)
            ]
        yield self._create_forecast(track, model, projection)

    def _predict_successor(self, track: Track, model: Model, remaining_rows: int) -> list[Extent]:
        """Return the first reads of the next subject, session or file in listing order."""
        target = track.history.target
        for substitution in iterate_successors(self._source, target.path):
            if transferred := transfer_model(self._catalog, self._cache, model, target, substitution):
                row_count = int(
                    (track.earlier_visit_count + track.history.visit_count + remaining_rows)
                    * SUCCESSOR_VISIT_FRACTION
                )
                row_count = min(max(row_count, 1), MAX_CONFIDENT_ROWS)
                paths = dict.fromkeys(column.path for column in transferred[0].get_columns() if column.path)
                sizes = {path: self._source.get_size(path) or 0 for path in paths}
                extents = [
                    (path, 0, size) for path, size in sizes.items() if size <= MAX_SUCCESSOR_INDEX_BYTES
                ]
                return extents + project_model(*transferred, row_count, LOAD_COUNTS[0]).extents
        return []

    def _create_forecast(self, track: Track, model: Model, projection: Projection) -> Forecast:
        replaced_ids = [key for key, other in track.models.items() if not is_concurrent(other, model)]
        replaced_ids += [key for key in track.models if key not in replaced_ids][: 1 - MAX_MODEL_COUNT]
        is_continuation = any(track.models[key].selection == model.selection for key in replaced_ids)
        for key in replaced_ids:
            del track.models[key]
        forecast_id = next(self._forecast_ids)
        track.models[forecast_id] = model
        bits = model.evidence_bits * (2 if track.best_bits >= ESTABLISHED_BITS else 1)
        row_count = min(max(int(bits / BITS_PER_CONFIDENT_ROW), 1), MAX_CONFIDENT_ROWS)
        confident_count = max(projection.row_ends[:row_count], default=0)
        # The chunks of one row are read in any order.
        row_extent_count = len(projection.extents) // max(len(projection.row_ends), 1)
        reorder_count = min(2 * row_extent_count + 2, MAX_REORDER_COUNT)
        extents = list(projection.extents)
        return Forecast(
            forecast_id,
            [*replaced_ids, track.shift_forecast_id],
            extents,
            max(confident_count, 1),
            reorder_count,
            is_continuation,
        )


def is_concurrent(first: Model, second: Model) -> bool:
    """Whether different groups of one index are followed at the same time."""
    return (
        (first.stream != second.stream or second.is_interleaved)
        and first.selection.group_column is second.selection.group_column
        and first.selection.label != second.selection.label
    )
