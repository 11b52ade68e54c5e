"""The I/O module that the analyses share: one interface for a directory and for file handles."""

import contextlib
import csv
import hashlib
import io
import os
import pkgutil

import numpy as np


class DirectoryStudy:
    """A study in a local or mounted directory. Libraries get paths, and use their own I/O."""

    def __init__(self, directory):
        self.directory = directory

    def get_source(self, path):
        return os.path.join(self.directory, path)

    get_store = get_source

    def open(self, path):
        return open(self.get_source(path), "rb")

    def listdir(self, path):
        return sorted(os.listdir(self.get_source(path)))

    def map_rows(self, path, dtype, shape):
        return np.memmap(self.get_source(path), dtype, "r", shape=shape)


class HandleStudy:
    """A study behind an object that has open, get_store and listdir."""

    def __init__(self, dataset):
        self.open = self.get_source = dataset.open
        self.get_store = dataset.get_store
        self.listdir = dataset.listdir

    def map_rows(self, path, dtype, shape):
        return RowReader(self.open(path), dtype, shape[1])


class RowReader:
    """Replaces np.memmap for array[start:stop] on a file object, which cannot be mapped."""

    def __init__(self, file, dtype, column_count):
        self.file = file
        self.dtype = np.dtype(dtype)
        self.column_count = column_count

    def __getitem__(self, rows):
        row_bytes = self.column_count * self.dtype.itemsize
        self.file.seek(rows.start * row_bytes)
        content = self.file.read((rows.stop - rows.start) * row_bytes)
        return np.frombuffer(content, self.dtype).reshape(-1, self.column_count)


@contextlib.contextmanager
def open_study(location):
    """Open a directory, "pinch://NAME@VERSION", or "python://MODULE:FACTORY?ARGUMENT"."""
    scheme, _, address = location.partition("://")
    if scheme == "pinch":
        import pinch

        with pinch.open(address) as dataset:
            yield HandleStudy(dataset)
    elif scheme == "python":
        factory_name, _, argument = address.partition("?")
        yield HandleStudy(pkgutil.resolve_name(factory_name)(argument))
    else:
        yield DirectoryStudy(location)


def read_text(study, path):
    with study.open(path) as file:
        return file.read().decode()


def read_table(study, path):
    return list(csv.DictReader(io.StringIO(read_text(study, path)), delimiter="\t"))


def load_array(study, path):
    with study.open(path) as file:
        return np.load(file)


def find_probe_recording(study, subject):
    """Return the path and the (samples, channels) shape of a subject's SpikeGLX binary file."""
    directory = f"{subject}/probe"
    name = next(name for name in study.listdir(directory) if name.endswith(".ap.meta"))
    metadata = dict(line.split("=") for line in read_text(study, f"{directory}/{name}").splitlines())
    channel_count = int(metadata["nSavedChans"])
    sample_count = int(metadata["fileSizeBytes"]) // (2 * channel_count)
    return f"{directory}/{name.removesuffix('.meta')}.bin", (sample_count, channel_count)


def print_digest(*results):
    digest = hashlib.sha256()
    for result in results:
        digest.update(np.ascontiguousarray(result).tobytes())
    print("digest", digest.hexdigest())
