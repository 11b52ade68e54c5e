"""NumPy's .npy files. Object arrays are pickles, and are never decoded."""

import io
import math

import numpy as np

from pinch.policy.inference.columns import Array, Column, split_columns
from pinch.policy.inference.formats.base import Decoder
from pinch.policy.inference.source import Source
from pinch.policy.inference.targets import ContiguousArray

MAX_HEADER_BYTES = 4096


class NpyDecoder(Decoder):
    def __init__(self, source: Source, path: str, size: int) -> None:
        header = io.BytesIO(source.read(path, 0, MAX_HEADER_BYTES))
        npy = np.lib.format
        read_header = (
            npy.read_array_header_1_0 if npy.read_magic(header)[0] == 1 else npy.read_array_header_2_0
        )
        shape, is_fortran, dtype = read_header(header)
        origin = header.tell()
        if dtype.hasobject or min(shape, default=0) <= 0 or origin + math.prod(shape) * dtype.itemsize > size:
            raise ValueError(f"{path} is not a plain array of shape {shape} and dtype {dtype}")
        if is_fortran:
            shape = shape[::-1]
        row_bytes = math.prod(shape[1:]) * dtype.itemsize
        self.path = path
        self._array = ContiguousArray(path, "", origin, shape, dtype.itemsize)

        def read_rows(start: int, stop: int) -> Array:
            data = source.read(path, origin + start * row_bytes, (stop - start) * row_bytes)
            return np.frombuffer(data, dtype).reshape(-1, *shape[1:])

        self._columns = split_columns(path, "", shape, dtype, read_rows)

    def get_columns(self) -> list[Column]:
        return self._columns
