"""Add 3.0 GB to the dataset of idioms/generate.py. Usage: python generate.py DIRECTORY SEED"""

import gzip
import io
import json
import sys
import tarfile
from datetime import UTC, datetime
from pathlib import Path

import h5py
import numpy as np
import pandas as pd
import pynwb
import scipy.io
import scipy.io.wavfile
import tifffile
import xarray as xr
from hdmf.common import VectorData, VectorIndex
from PIL import Image

root = Path(sys.argv[1])
rng = np.random.default_rng([int(sys.argv[2]), 2])


def create_path(name: str) -> Path:
    (root / name).parent.mkdir(parents=True, exist_ok=True)
    return root / name


def draw_samples(*shape: int, dtype: str = "int16") -> np.ndarray:
    return rng.integers(0, 256 if dtype == "uint8" else 4000, shape, dtype)


def write_resting_eeg() -> None:
    """Write BrainVision files of 32 channels at 500 Hz in a BIDS tree."""
    subjects = [f"sub-{index:03}" for index in range(1, 37)]
    channels = "\n".join(f"Ch{index}=E{index},,0.1,uV" for index in range(1, 33))
    for subject in subjects:
        path = create_path(f"eeg/{subject}/eeg/{subject}_task-rest_eeg.eeg")
        draw_samples(rng.integers(110_000, 150_000), 32).tofile(path)
        common = f"[Common Infos]\nCodepage=UTF-8\nDataFile={path.name}\n"
        path.with_suffix(".vhdr").write_text(
            f"Brain Vision Data Exchange Header File Version 1.0\n{common}MarkerFile={path.stem}.vmrk\n"
            "DataFormat=BINARY\nDataOrientation=MULTIPLEXED\nNumberOfChannels=32\nSamplingInterval=2000\n"
            f"[Binary Infos]\nBinaryFormat=INT_16\n[Channel Infos]\n{channels}\n"
        )
        path.with_suffix(".vmrk").write_text(
            f"Brain Vision Data Exchange Marker File, Version 1.0\n{common}[Marker Infos]\n"
            f"Mk1=Stimulus,closed,{rng.integers(5000, 60_000)},1,0\n"
        )
    pd.DataFrame({"participant_id": subjects, "age": rng.integers(8, 60, len(subjects))}).to_csv(
        root / "eeg/participants.tsv", sep="\t", index=False
    )


def write_kspace_volumes() -> None:
    for number in rng.choice(3000, 26, replace=False):
        with h5py.File(create_path(f"kspace/train/file100{number:04}.h5"), "w") as file:
            shape = (rng.integers(14, 21), 4, 160, 2 * 128)
            file["kspace"] = rng.random(shape, "float32").view("complex64")
            file.attrs["max"] = rng.random()


def write_stimulus_images() -> None:
    with h5py.File(create_path("scenes/stimuli.hdf5"), "w") as file:
        file["imgBrick"] = draw_samples(2400, 200, 200, 3, dtype="uint8")
    subject_images = np.stack([rng.choice(2400, 500, replace=False) + 1 for _ in range(4)])
    trial_order = rng.permutation(np.tile(np.arange(500), 3)) + 1
    scipy.io.savemat(root / "scenes/design.mat", {"subjectim": subject_images, "masterordering": trial_order})


def write_song_recordings() -> None:
    rows = []
    for index in range(22):
        name, duration = f"bird{index // 6}/day{index % 6}.wav", rng.integers(100, 170)
        scipy.io.wavfile.write(create_path(f"song/{name}"), 44_100, draw_samples(duration * 44_100))
        for onset in np.sort(rng.uniform(0, duration - 3, rng.integers(15, 45))):
            offset = onset + rng.uniform(0.4, 2.5)
            rows.append({"file": name, "onset": onset, "offset": offset, "label": rng.choice(list("aab-"))})
    pd.DataFrame(rows).to_csv(root / "song/annotations.csv", index=False)


def write_image_shards() -> None:
    """Write tar files of JPEG images and JSON labels. The images are drawn from one pool, which is faster."""
    images = [io.BytesIO() for _ in range(100)]
    for image in images:
        Image.fromarray(draw_samples(rng.integers(224, 300), 256, 3, dtype="uint8")).save(image, "JPEG")
    for shard in range(24):
        with tarfile.open(create_path(f"shards/train-{shard:06}.tar"), "w") as archive:
            for index in range(150):
                label = json.dumps({"class": int(rng.integers(10))}).encode()
                for suffix, content in (("jpg", images[rng.integers(100)].getvalue()), ("json", label)):
                    member = tarfile.TarInfo(f"{shard:03}{index:04}.{suffix}")
                    member.size = len(content)
                    archive.addfile(member, io.BytesIO(content))


def write_unit_tables() -> None:
    for index in range(4):
        session = pynwb.NWBFile("Delayed response", str(index), datetime(2026, 4, 1 + index, tzinfo=UTC))
        for start in np.arange(300) * 8 + rng.uniform(2, 4, 300):
            session.add_trial(start_time=start, stop_time=start + 4)
        counts = rng.lognormal(9.4, 0.9, 300).astype(int) + 10
        times = np.concatenate([np.sort(rng.uniform(0, 2400, count)) for count in counts])
        spike_times = VectorData(name="spike_times", description="Seconds", data=times)
        columns = [
            spike_times,
            VectorIndex(name="spike_times_index", data=counts.cumsum(), target=spike_times),
            VectorData(name="presence_ratio", description="Quality", data=rng.random(len(counts))),
        ]
        session.units = pynwb.misc.Units(name="units", id=list(range(len(counts))), columns=columns)
        with pynwb.NWBHDF5IO(create_path(f"units/sub-44095{index}_ecephys.nwb"), "w") as file:
            file.write(session)


def write_tracking_partitions() -> None:
    for mouse in range(12):
        for day in range(5):
            row_count = rng.integers(70_000, 110_000)
            names = ("x", "y", "heading", "pupil", "whisking", "licking", "paw_x", "paw_y", "temperature")
            table = pd.DataFrame({name: rng.random(row_count, "float32") for name in names})
            path = create_path(f"tracking/mouse=m{mouse:02}/day={day}/part-0.parquet")
            table.to_parquet(path, use_dictionary=False)


def write_time_frequency_files() -> None:
    for subject in range(1, 17):
        trial_count = rng.integers(50, 70)
        xr.DataArray(
            rng.random((trial_count, 12, 24, 200), "float32"),
            dims=("trial", "channel", "frequency", "time"),
            coords={
                "condition": ("trial", rng.integers(0, 3, trial_count)),
                "frequency": np.geomspace(4, 150, 24),
            },
            name="power",
        ).to_netcdf(create_path(f"power/subject{subject:02}.nc"), engine="h5netcdf")


def write_compressed_bold_runs() -> None:
    """Write gzip files of a 352-byte header and 40 x 48 x 40 volumes, with their confounds."""
    np.save(create_path("rest/atlas.npy"), rng.integers(0, 101, 40 * 48 * 40))
    for subject in range(1, 13):
        prefix, volume_count = f"rest/sub-{subject:02}/func/sub-{subject:02}_task-rest", 100
        content = bytes(352) + draw_samples(volume_count, 40, 48, 40).tobytes()
        create_path(f"{prefix}_desc-preproc_bold.nii.gz").write_bytes(gzip.compress(content, 1, mtime=0))
        pd.DataFrame(rng.normal(size=(volume_count, 12))).to_csv(
            root / f"{prefix}_desc-confounds_timeseries.tsv", sep="\t", index=False
        )


def write_matlab_sessions() -> None:
    for index in range(30):
        frame_count = rng.integers(2500, 4500)
        variables = {name: rng.random((180, frame_count), "float32") for name in ("F", "Fneu", "spks")}
        variables["position"] = rng.uniform(0, 2, frame_count).cumsum() % 200
        scipy.io.savemat(create_path(f"track/mouse{index // 5}/day{index % 5}/Fall.mat"), variables)


def write_region_annotation() -> None:
    """Label boxes of the light-sheet volume at an eighth of its resolution."""
    annotation = np.zeros((32, 128, 120), "uint16")
    for label in range(1, 61):
        corner, size = rng.integers(0, (24, 112, 104)), rng.integers(4, (9, 17, 17))
        annotation[tuple(map(slice, corner, corner + size))] = label
    np.save(root / "lightsheet/annotation.npy", annotation)


def write_mosaic_tiles() -> None:
    for row in range(10):
        for column in range(12):
            tile = draw_samples(800, 800, dtype="uint16")
            tifffile.imwrite(create_path(f"mosaic/tile_r{row + 1}_c{column + 1}.tif"), tile)


def write_behavior_video() -> None:
    with h5py.File(create_path("behavior/box.h5"), "w") as file:
        file.create_dataset("box", data=draw_samples(3600, 240, 256, dtype="uint8"), chunks=(1, 240, 256))


def write_principal_components() -> None:
    rates = rng.lognormal(0, 0.9, 200)
    np.save(create_path("sorted/spike_clusters.npy"), rng.choice(200, 500_000, p=rates / rates.sum()))
    np.save(root / "sorted/pc_features.npy", rng.random((500_000, 3, 32), "float32"))
    np.save(root / "sorted/peak_channels.npy", rng.integers(0, 384, 200))
    groups = rng.choice(["good", "mua", "noise"], 200, p=[0.3, 0.5, 0.2])
    pd.DataFrame({"group": groups}).to_csv(root / "sorted/cluster_group.tsv", sep="\t", index_label="id")


def write_sleep_states() -> None:
    for path in sorted(root.glob("lfp/*/*/lfp.npy")):
        bounds = np.r_[0, rng.uniform(4, 22, 60).cumsum()]
        bounds = bounds[bounds < len(np.load(path, mmap_mode="r")) / 1250]
        states = rng.choice(["wake", "nrem", "rem"], len(bounds) - 1, p=[0.4, 0.4, 0.2])
        table = pd.DataFrame({"start": bounds[:-1], "stop": bounds[1:], "state": states})
        table.to_csv(path.with_name("states.csv"), index=False)


def write_morphologies() -> None:
    """Write SWC files. Their coordinates are drawn from one pool, which is faster."""
    points = [" ".join(f"{value:.3f}" for value in row) for row in rng.uniform(0, 900, (5000, 4))]
    cell_ids = rng.choice(10**8, 900, replace=False) + 4 * 10**8
    for cell_id in cell_ids:
        indexes = rng.integers(0, len(points), int(rng.lognormal(7.9, 0.5)))
        lines = [f"{node + 1} 3 {points[index]} {node or -1}\n" for node, index in enumerate(indexes)]
        create_path(f"cell_types/specimen_{cell_id}/reconstruction.swc").write_text("".join(lines))
    cells = [{"id": int(cell_id), "dendrite_type": rng.choice(["spiny", "aspiny"])} for cell_id in cell_ids]
    (root / "cell_types/cells.json").write_text(json.dumps(cells))


write_resting_eeg()
write_kspace_volumes()
write_stimulus_images()
write_song_recordings()
write_image_shards()
write_unit_tables()
write_tracking_partitions()
write_time_frequency_files()
write_compressed_bold_runs()
write_matlab_sessions()
write_region_annotation()
write_mosaic_tiles()
write_behavior_video()
write_principal_components()
write_sleep_states()
write_morphologies()
