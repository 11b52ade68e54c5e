"""The arrays that an analysis seeks in, as coordinates that map to and from byte ranges."""

from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass

from pinch.inference.source import Extent

MIN_TARGET_BYTES = 1 << 20

Cell = tuple[int, ...]  # A chunk's coordinates in the chunk grid.


@dataclass(eq=False)
class LinearTarget:
    """Uncompressed data. Positions are bytes from its start."""

    path: str
    name: str
    size: int
    row_bytes: int  # 0 if unknown.
    map_range: Callable[[int, int], Iterable[Extent]]  # (start, stop)
    rates: tuple[float, ...] = ()  # Numbers in its metadata that may be rows per unit of an index.


@dataclass(eq=False)
class GridTarget:
    """Chunks that are read whole. Positions are elements."""

    path: str
    name: str
    shape: tuple[int, ...]
    chunk_shape: tuple[int, ...]
    map_cells: Callable[[list[Cell]], Iterator[list[Extent]]]  # One list for each cell. It may stop early.
    rates: tuple[float, ...] = ()

    @property
    def grid_shape(self) -> tuple[int, ...]:
        return count_cells(self.shape, self.chunk_shape)


Target = LinearTarget | GridTarget
# What a read touches: a (start, stop) range of a LinearTarget, or cells of a GridTarget.
Location = tuple[LinearTarget, tuple[int, int]] | tuple[GridTarget, list[Cell]]


def count_cells(shape: tuple[int, ...], chunk_shape: tuple[int, ...]) -> tuple[int, ...]:
    return tuple(-(-length // chunk) for length, chunk in zip(shape, chunk_shape, strict=True))


def create_contiguous_target(
    path: str, name: str, origin: int, size: int, row_bytes: int, rates: tuple[float, ...] = ()
) -> LinearTarget:
    return LinearTarget(
        path, name, size, row_bytes, lambda start, stop: [(path, origin + start, stop - start)], rates
    )


def select_rates(values: Iterable[object]) -> tuple[float, ...]:
    return tuple(float(value) for value in values if isinstance(value, int | float) and 1 < value < 1e7)[:4]
