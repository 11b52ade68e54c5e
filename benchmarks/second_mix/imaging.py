"""Writers of the two-photon, widefield and fMRI recordings."""

import json

import nibabel
import numpy as np
import pandas as pd
import pynwb
import tifffile
import xarray
from pynwb.ophys import OpticalChannel, TwoPhotonSeries
from scipy.ndimage import gaussian_filter

from benchmarks.second_mix.subject import Subject


def generate_movie(random: np.random.Generator, frame_count: int, shape: tuple[int, ...]) -> np.ndarray:
    """Return int16 frames: a smooth image with a fluctuating gain, plus noise."""
    image = gaussian_filter(random.standard_normal(shape, np.float32), 3)
    image = 600 + 100 * image / image.std()
    movie = np.empty((frame_count, *shape), np.int16)
    for frame, gain in zip(movie, random.normal(1, 0.03, frame_count).tolist(), strict=True):
        frame[:] = image * gain + 20 * random.standard_normal(shape, np.float32)
    return movie


def write_ophys_nwb(subject: Subject) -> None:
    """Write a drifting-gratings session as a DANDI asset, with gzip chunks of 20 frames."""
    random = subject.create_generator("ophys")
    frame_count, rate = int(random.integers(2700, 3300)), 10.0
    session = pynwb.NWBFile(
        session_description="drifting gratings",
        identifier=f"{subject.label}-gratings",
        session_start_time=subject.date,
    )
    session.subject = pynwb.file.Subject(subject_id=subject.label, species="Mus musculus", sex="F")
    plane = session.create_imaging_plane(
        name="ImagingPlane",
        optical_channel=OpticalChannel(name="Green", description="GCaMP emission", emission_lambda=510.0),
        description="layer 2/3",
        device=session.create_device(name="Microscope"),
        excitation_lambda=920.0,
        indicator="GCaMP8m",
        location="VISp",
    )
    movie = generate_movie(random, frame_count, (256, 256))
    data = pynwb.H5DataIO(movie, chunks=(20, 256, 256), compression="gzip", compression_opts=1)
    session.add_acquisition(
        TwoPhotonSeries(name="TwoPhotonSeries", data=data, imaging_plane=plane, rate=rate, unit="n.a.")
    )
    session.add_trial_column("direction", "degrees")
    session.add_trial_column("running_speed", "cm/s")
    start_time = 4.0
    while start_time < frame_count / rate - 6:
        session.add_trial(
            start_time=start_time,
            stop_time=start_time + 2,
            direction=45 * int(random.integers(8)),
            running_speed=random.exponential(4),
        )
        start_time += random.uniform(3.5, 4.5)
    directory = subject.create_directory("dandi", "000987", f"sub-{subject.label}")
    path = directory / f"sub-{subject.label}_ses-{subject.date:%Y%m%dT%H%M%S}_behavior+ophys.nwb"
    with pynwb.NWBHDF5IO(path, "w") as file:
        file.write(session)


def write_volume_tiffs(subject: Subject) -> None:
    """Write numbered TIFF files whose pages interleave 4 planes, as ScanImage does."""
    random = subject.create_generator("volume")
    directory = subject.create_directory("twophoton", subject.label, f"{subject.date:%Y-%m-%d}")
    for number in range(1, 6):
        pages = generate_movie(random, 40, (4, 512, 512)).reshape(-1, 512, 512)
        with tifffile.TiffWriter(directory / f"{subject.label}_00001_{number:05}.tif", bigtiff=True) as file:
            for index, page in enumerate(pages):
                file.write(page, description=f"frameNumbers = {index + 1}", metadata=None)


def write_widefield_zarr(subject: Subject) -> None:
    """Write resting-state dF/F from xarray, chunked in time and space."""
    random = subject.create_generator("widefield")
    movie = generate_movie(random, 5400, (128, 128)).astype(np.float32)
    dataset = xarray.Dataset(
        {"dff": (("time", "y", "x"), movie / movie.mean(axis=0) - 1)},
        {"time": np.arange(len(movie)) / 15, "y": np.linspace(-5, 5, 128), "x": np.linspace(-5, 5, 128)},
    )
    directory = subject.create_directory("widefield", f"sub-{subject.label}")
    path = directory / f"sub-{subject.label}_task-rest_dff.zarr"
    dataset.to_zarr(path, encoding={"dff": {"chunks": (150, 64, 64)}}, zarr_format=2)


def write_bold(subject: Subject) -> None:
    """Write two resting-state runs as uncompressed BIDS NIfTI, with motion estimates."""
    random = subject.create_generator("bold")
    directory = subject.create_directory("bids", f"sub-{subject.label}", "func")
    for run in (1, 2):
        stem = f"sub-{subject.label}_task-rest_run-{run}"
        image = nibabel.Nifti1Image(generate_movie(random, 150, (48, 80, 80)).T, np.diag([2.5, 2.5, 2.5, 1]))
        image.to_filename(directory / f"{stem}_bold.nii")
        (directory / f"{stem}_bold.json").write_text(json.dumps({"TaskName": "rest", "RepetitionTime": 2.0}))
        confounds = pd.DataFrame({"framewise_displacement": random.exponential(0.2, 150)})
        confounds.to_csv(directory / f"{stem}_desc-confounds_timeseries.tsv", sep="\t", index=False)
