import spikeinterface.core as si
from comparison import compare_results
from spikeinterface.extractors import read_nwb_recording


def estimate_templates(source):
    recording, sorting = si.load(source.get_file("recording")), si.load(source.get_file("sorting"))
    return si.estimate_templates(recording, sorting.to_spike_vector(), sorting.unit_ids, 20, 40, "median")


def read_across_sessions(source):
    """The chunk at the boundary reads from both files."""
    sessions = [read_nwb_recording(source.get_file(f"session-{seed}.nwb")) for seed in (1, 2)]
    recording = si.concatenate_recordings(sessions)
    saved_recording = recording.save(format="memory")  # It owns the shared memory.
    traces = saved_recording.get_traces().copy()
    assert (traces == recording.get_traces()).all()
    return traces


if __name__ == "__main__":
    for start_method in ("fork", "spawn"):
        si.set_global_job_kwargs(n_jobs=2, mp_context=start_method, chunk_duration="0.7s", progress_bar=False)
        compare_results(estimate_templates, ["mount"])
        compare_results(read_across_sessions, ["mount"])
