import h5py
import pynwb
from comparison import compare_results


def read_datasets(source):
    with h5py.File(source.get_file("signal.h5")) as file:
        return file["raw"][:], file["gzip"][100:50_000:7, [1, 6]], dict(file.attrs), list(file)


def follow_external_link(source):
    with h5py.File(source.get_file("links.h5")) as file:
        return file["external"][:]


def read_session(source):
    with pynwb.NWBHDF5IO(file=h5py.File(source.get_file("session-1.nwb"))) as io:
        session = io.read()
        signal, trials = session.acquisition["signal"], session.trials.to_dataframe()
        return (
            signal.data[5000:9000],
            trials.to_numpy(),
            session.units["spike_times"][3],
            session.subject.subject_id,
        )


def read_session_by_path(source):
    return pynwb.read_nwb(source.get_file("session-2.nwb")).acquisition["signal"].data[:]


compare_results(read_datasets)
compare_results(read_session)
compare_results(follow_external_link, ["mount"])
compare_results(read_session_by_path, ["mount"])
