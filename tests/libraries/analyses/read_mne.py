import mne
from comparison import compare_results

mne.set_log_level("error")


def average_epochs(source):
    raws = [mne.io.read_raw(source.get_file(name)) for name in ("rest_raw.fif", "split_raw.fif")]
    assert len(raws[1].filenames) > 1
    return [mne.Epochs(raw).average().data for raw in raws]


def load_recording(source):
    return mne.io.read_raw_fif(source.get_file("rest_raw.fif"), preload=True).get_data()


compare_results(average_epochs, ["mount"])
compare_results(load_recording)
