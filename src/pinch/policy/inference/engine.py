"""Locates reads in arrays, and forecasts the chunks that repeat earlier ones under a shift."""

import contextlib
import itertools
from collections import OrderedDict
from collections.abc import Callable, Iterator

from pinch.policy.inference.catalog import Catalog
from pinch.policy.inference.chunk_order import ChunkOrder
from pinch.policy.inference.columns import Column
from pinch.policy.inference.protocol import Forecast
from pinch.policy.inference.source import Read, Source
from pinch.policy.inference.targets import GridTarget, Location, Target

MAX_ORDER_COUNT = 16


class Engine:
    """Content is untrusted, so an exception in one file's decoder or one target's forecast only skips it."""

    def __init__(self, source: Source, ignored_errors: tuple[type[Exception], ...] = (Exception,)) -> None:
        self._ignored_errors = ignored_errors
        self._catalog = Catalog(source)
        self._orders: OrderedDict[tuple[str, str], ChunkOrder] = OrderedDict()  # By path and name.
        self._changed_orders: dict[ChunkOrder, None] = {}
        self._forecast_ids = itertools.count()

    def list_columns(self) -> list[Column]:
        return self._catalog.list_columns()

    def add_reads(self, reads: list[Read]) -> list[tuple[Read, Location]]:
        """Return what the reads touch in arrays."""
        paths = {read.path: self._catalog.get_owner_path(read.path) for read in reads}
        locations = []
        for path, group in itertools.groupby(reads, lambda read: paths[read.path]):
            with contextlib.suppress(*self._ignored_errors):
                for read, location in self._catalog.locate_reads(path, list(group)):
                    target, cells = location
                    if isinstance(target, GridTarget) and target.is_packed and isinstance(cells, list):
                        order = self._get_order(target)
                        order.add_cells(read, cells)
                        self._changed_orders[order] = None
                    locations.append((read, location))
        return locations

    def iterate_forecasts(
        self, is_followed: Callable[[Target], bool] = lambda target: False
    ) -> Iterator[Forecast]:
        """A target for which `is_followed` holds gets these forecasts only while they are right."""
        orders, self._changed_orders = self._changed_orders, {}
        for order in reversed(orders):
            with contextlib.suppress(*self._ignored_errors):
                if order.is_accurate or not is_followed(order.target):
                    yield from order.update_forecast(self._forecast_ids)

    def _get_order(self, target: GridTarget) -> ChunkOrder:
        key = (target.path, target.name)
        if key not in self._orders:
            # An order would keep the memory of a decoder that the catalog has dropped.
            kept = [item for item in self._orders.items() if self._catalog.has_decoder(item[0][0])]
            self._orders = OrderedDict([*kept, (key, ChunkOrder(target))][-MAX_ORDER_COUNT:])
        self._orders.move_to_end(key)
        self._orders[key].target = target
        return self._orders[key]
