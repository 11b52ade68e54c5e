"""What conftest.py sets up for every test and its child processes."""

import os
import subprocess
import sys
from importlib.metadata import version


def test_import_of_pynwb_ignores_a_half_written_cache(tmp_path):
    cache_file = tmp_path / f"pynwb-hdmf/{version('pynwb')}-{version('hdmf')}/pynwb_core_typemap.pkl"
    cache_file.parent.mkdir(parents=True)
    cache_file.write_bytes(b"\x80\x05\x95\xff")
    environment = os.environ | {"XDG_CACHE_HOME": str(tmp_path)}
    subprocess.run([sys.executable, "-c", "import pynwb"], env=environment, check=True)
