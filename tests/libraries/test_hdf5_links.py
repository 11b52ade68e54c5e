"""Through a file object, h5py resolves references to other files in the referring file."""

import h5py
import numpy as np

from tests.support.runs import run_script


def test_handle_raises_for_targets_in_other_files(cluster, tmp_path):
    source_directory = tmp_path / "source"
    source_directory.mkdir()
    with h5py.File(source_directory / "target.h5", "w") as file:
        file["values"] = np.ones(10)
    with h5py.File(source_directory / "links.h5", "w") as file:
        file["values"] = np.arange(10.0)
        file["link"] = h5py.ExternalLink("target.h5", "values")
        for name, path in [("virtual", "target.h5"), ("internal", ".")]:
            layout = h5py.VirtualLayout((10,), "f8")
            layout[:] = h5py.VirtualSource(path, "values", (10,))
            file.create_virtual_dataset(name, layout)
    code = """
        import sys, fsspec, h5py, numpy, pinch, pytest

        url = f"pinch://{sys.argv[1]}/links.h5"
        for handle in (pinch.open(sys.argv[1]).open("links.h5"), fsspec.open(url).open()):
            file = h5py.File(handle)
            for name in ("link", "virtual"):
                for read_values in (lambda: file[name][:], lambda: numpy.array(file.get(name))):
                    with pytest.raises(pinch.UsageError, match="links.h5 through a file object"):
                        read_values()
            print(file["values"][:].sum(), h5py.File(handle)["internal"][:].sum())
    """
    result = run_script(cluster, code, tmp_path, cluster.publish_directory(source_directory).dataset_name)
    assert (result.returncode, result.stdout) == (0, "45.0 45.0\n" * 2), result.stderr
