"""Tools that open the data read-write or write beside it. The local copy is a private one."""

import h5py
import mne
import numpy as np
import pynwb
import spikeinterface.core as si
import tifffile
import xarray
import zarr
from comparison import compare_results


def change_mapped_arrays(source):
    signal = np.memmap(source.get_file("signal.bin"), "i2")
    signal[::50_001] = 0
    signal.flush()
    tifffile.memmap(source.get_file("movie.tif"))[3] += 1
    return np.fromfile(source.get_file("signal.bin"), "i2"), tifffile.imread(source.get_file("movie.tif"))


def append_to_session(source):
    with pynwb.NWBHDF5IO(source.get_file("session-1.nwb"), "a") as io:
        session = io.read()
        data = session.acquisition["signal"].data[::100, 0]
        session.add_analysis(pynwb.TimeSeries(name="downsampled", data=data, unit="V", rate=300.0))
        io.write(session)
    with h5py.File(source.get_file("session-1.nwb"), "r+") as file:
        file["acquisition/signal/data"][7] = 0
    session = pynwb.read_nwb(source.get_file("session-1.nwb"))
    return session.analysis["downsampled"].data[:], session.acquisition["signal"].data[:]


def extend_zarr_stores(source):
    group = zarr.open_group(source.get_store("format3.zarr"))
    group["sharded"][59_000:61_000] = 1
    group["chunked"][:5000] = 7  # Writing the fill value deletes the chunks.
    del group["nested"]
    power = xarray.open_zarr(source.get_store("power.zarr"))
    power.power.mean("channel").rename("mean").to_zarr(source.get_store("power.zarr"), mode="a")
    arrays = {name: array[:] for name, array in zarr.open_group(source.get_store("format3.zarr")).arrays()}
    return arrays, xarray.open_zarr(source.get_store("power.zarr"))["mean"].values


def overwrite_recording(source):
    raw = mne.io.read_raw(source.get_file("rest_raw.fif"), preload=True)
    raw.filter(1, 40).save(source.get_file("rest_raw.fif"), overwrite=True)
    return mne.io.read_raw(source.get_file("rest_raw.fif")).get_data()


def compute_extensions(source):
    analyzer = si.load_sorting_analyzer(source.get_file("analyzer"))
    analyzer.compute("random_spikes", seed=0)
    analyzer.compute("waveforms", n_jobs=2, mp_context="fork")
    analyzer.compute("templates")
    analyzer.save_as("zarr", source.get_file("analyzer.zarr"))
    analyzers = [si.load_sorting_analyzer(source.get_file(name)) for name in ("analyzer", "analyzer.zarr")]
    return [analyzer.get_extension("templates").get_data() for analyzer in analyzers]


mne.set_log_level("error")
si.set_global_job_kwargs(progress_bar=False)
compare_results(compute_extensions, ["mount"])
for analysis in (change_mapped_arrays, append_to_session, extend_zarr_stores, overwrite_recording):
    compare_results(analysis, ["mount"])
