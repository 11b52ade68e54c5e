"""Writes a small study in the formats of the libraries under test. Usage: study.py DIRECTORY

Under zarr 2 it writes the stores that only hdmf-zarr can.
"""

import sys
from datetime import UTC, datetime
from pathlib import Path

import h5py
import numpy as np
import pandas as pd
import pynwb
import zarr
from pynwb.testing.mock.ecephys import mock_ElectricalSeries

SAMPLING_RATE = 30_000.0


def create_signal(seed, shape=(60_000, 8)):
    return np.random.default_rng(seed).integers(-500, 500, shape, np.int16)


def create_session(seed):
    session = pynwb.NWBFile("a session", f"session-{seed}", datetime(2026, 1, 1, tzinfo=UTC))
    mock_ElectricalSeries("signal", data=create_signal(seed), rate=SAMPLING_RATE, nwbfile=session)
    session.subject = pynwb.file.Subject(subject_id="sub-01")
    for index in range(5):
        session.add_trial(start_time=index * 0.3, stop_time=index * 0.3 + 0.2)
        session.add_unit(spike_times=np.sort(np.random.default_rng(index).uniform(0, 2, 3000)))
    return session


def write_nwb_files(directory):
    for seed in (1, 2):
        with pynwb.NWBHDF5IO(directory / f"session-{seed}.nwb", "w") as io:
            io.write(create_session(seed))


def write_nwb_zarr_store(directory):
    from hdmf_zarr import NWBZarrIO

    with NWBZarrIO(directory / "session.nwb.zarr", "w") as io:
        io.write(create_session(1))


def write_hdf5_files(directory):
    with h5py.File(directory / "signal.h5", "w") as file:
        file["raw"] = create_signal(3)
        file.create_dataset("gzip", data=create_signal(4), chunks=(4000, 4), compression="gzip")
        file.attrs["rate"] = SAMPLING_RATE
    with h5py.File(directory / "links.h5", "w") as file:
        file["external"] = h5py.ExternalLink("signal.h5", "raw")


def write_zarr_stores(directory):
    for name, zarr_format in (("format2.zarr", 2), ("format3.zarr", 3)):
        group = zarr.create_group(directory / name, zarr_format=zarr_format, attributes={"rate": 1000})
        layouts = {"chunked": {}, "nested": {"chunk_key_encoding": {"name": "v2", "separator": "/"}}}
        if zarr_format == 3:
            layouts["sharded"] = {"shards": (20_000, 8)}
        for array_name, options in layouts.items():
            # The last chunks are never written, so they read as the fill value.
            array = group.create_array(
                array_name, shape=(90_000, 8), chunks=(5000, 4), dtype="i2", fill_value=7, **options
            )
            array[:60_000] = create_signal(5)


def write_labelled_arrays(directory):
    import xarray

    for day in range(3):
        dataset = xarray.Dataset(
            {"power": (("time", "channel"), create_signal(day, (20_000, 8)).astype("f4") / 7)},
            {"time": np.arange(20_000) + 20_000 * day},
        )
        dataset.to_netcdf(directory / f"power-{day}.nc", engine="h5netcdf")
    dataset.to_zarr(directory / "power.zarr", encoding={"power": {"chunks": (2000, 8)}})


def write_tables(directory):
    table = pd.DataFrame({"onset": np.arange(20_000) / 7, "condition": ["gauche é", "right"] * 10_000})
    table.to_csv(directory / "trials.tsv", sep="\t", index=False)
    table.to_csv(directory / "trials.csv.gz", index=False)
    table.to_parquet(directory / "trials.parquet", partition_cols=["condition"], row_group_size=2000)


def write_arrays_and_images(directory):
    import scipy.io
    import tifffile

    create_signal(6).tofile(directory / "signal.bin")
    np.save(directory / "signal.npy", create_signal(7))
    np.savez_compressed(directory / "signal.npz", signal=create_signal(8))
    scipy.io.savemat(directory / "signal.mat", {"signal": create_signal(9)})
    tifffile.imwrite(directory / "movie.tif", create_signal(10, (40, 64, 64)))
    with tifffile.TiffWriter(directory / "pages.tif") as writer:
        for frame in create_signal(13, (40, 64, 64)):
            writer.write(frame, metadata=None)
    tifffile.imwrite(
        directory / "tiled.tif", create_signal(11, (512, 512)), tile=(64, 64), compression="zlib"
    )


def write_eeg(directory):
    import mne

    raw = mne.io.RawArray(create_signal(12).T * 1e-7, mne.create_info(8, 1000, "eeg"), verbose="error")
    raw.set_annotations(mne.Annotations(np.arange(2, 58, 2), 0, "tone"))
    raw.save(directory / "rest_raw.fif", verbose="error")
    raw.save(directory / "split_raw.fif", split_size="2MB", verbose="error")


def write_sorted_recording(directory):
    import spikeinterface.core as si

    recording, sorting = si.generate_ground_truth_recording([3.0], SAMPLING_RATE, 4, 3, seed=0)
    recording = recording.save(folder=directory / "recording", progress_bar=False)
    sorting = sorting.save(folder=directory / "sorting")
    si.create_sorting_analyzer(sorting, recording, "binary_folder", directory / "analyzer", sparse=False)


if __name__ == "__main__":
    if zarr.__version__.startswith("2."):
        writers = [write_nwb_zarr_store]
    else:
        writers = [
            write_nwb_files,
            write_hdf5_files,
            write_zarr_stores,
            write_labelled_arrays,
            write_tables,
            write_arrays_and_images,
            write_eeg,
            write_sorted_recording,
        ]
    for writer in writers:
        writer(Path(sys.argv[1]))
