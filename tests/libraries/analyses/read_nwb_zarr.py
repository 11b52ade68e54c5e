import numcodecs
from comparison import compare_results
from hdmf_zarr import NWBZarrIO

# hdmf-zarr stores references as pickles. These were written by study.py.
numcodecs.pickles.ALLOW_UNSAFE_PICKLE_DECODE = True


def read_session(source):
    with NWBZarrIO(source.get_url("session.nwb.zarr"), "r") as io:
        session = io.read()
        signal = session.acquisition["signal"]
        electrode_groups = [group.name for group in signal.electrodes.table["group"][:]]
        return signal.data[5000:9000], electrode_groups, session.units["spike_times"][3]


compare_results(read_session, ["mount", "url"])
