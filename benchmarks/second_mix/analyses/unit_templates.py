"""Median waveforms of selected units (SpikeInterface, spawned workers)."""

import argparse
from pathlib import Path

import spikeinterface.core as si
import spikeinterface.preprocessing as preprocessing
from result_digest import print_digest


def main():
    parser = argparse.ArgumentParser()
    parser.add_argument("root", type=Path)
    parser.add_argument("--subject", required=True)
    parser.add_argument("--units", nargs="+", required=True)
    options = parser.parse_args()
    si.set_global_job_kwargs(n_jobs=3, mp_context="spawn", chunk_duration="1s", progress_bar=False)

    (session,) = (options.root / "ephys" / f"sub-{options.subject}").glob("ses-*")
    recording = preprocessing.bandpass_filter(si.load(session / "recording"), dtype="float32")
    sorting = si.load(session / "sorting").select_units(options.units)
    analyzer = si.create_sorting_analyzer(sorting, recording, sparse=False, return_in_uV=False)
    analyzer.compute("random_spikes", max_spikes_per_unit=25, seed=0)
    analyzer.compute("waveforms")
    print_digest(analyzer.compute("templates", operators=["median"]).get_data("median"))


if __name__ == "__main__":
    main()
