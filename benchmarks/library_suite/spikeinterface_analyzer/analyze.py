"""Filter, re-reference, and compute templates and amplitudes with n_jobs=4. Argument: SUBJECT_DIRECTORY."""

import hashlib
import sys

import spikeinterface.core as si
import spikeinterface.postprocessing  # noqa: F401 (registers spike_amplitudes)
import spikeinterface.preprocessing as preprocessing

si.set_global_job_kwargs(n_jobs=4, progress_bar=False)
recording = si.load(f"{sys.argv[1]}/recording")
recording = preprocessing.common_reference(preprocessing.bandpass_filter(recording), operator="average")
analyzer = si.create_sorting_analyzer(
    si.load(f"{sys.argv[1]}/sorting"), recording, sparse=False, return_in_uV=False
)
analyzer.compute("random_spikes", seed=0)
analyzer.compute("waveforms")
analyzer.compute("templates")
analyzer.compute("spike_amplitudes")
results = [analyzer.get_extension(name).get_data().tobytes() for name in ("templates", "spike_amplitudes")]
print("digest", hashlib.sha256(b"".join(results)).hexdigest())
