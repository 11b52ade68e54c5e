"""nginx as the peers' object store, on the cluster side of an emulated link."""

import contextlib
import subprocess
import tempfile
import time
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from urllib.parse import quote

from benchmarks.emulated_link import CLUSTER_ADDRESS, Link, create_link

ORIGIN_URL = f"http://{CLUSTER_ADDRESS}"
CONFIGURATION = """
daemon off;
user root;
worker_processes 4;
pid nginx.pid;
events {{ worker_connections 4096; }}
http {{
    access_log off;
    log_not_found off;
    sendfile on;
    keepalive_requests 1000000;
    client_body_temp_path temp; proxy_temp_path temp; fastcgi_temp_path temp;
    uwsgi_temp_path temp; scgi_temp_path temp;
    server {{
        listen {address}:80;
        location /data/ {{
            if (-f "{listing_directory}${{uri}}index.html") {{ rewrite ^ /listings${{uri}}index.html last; }}
            alias "{data_directory}/"; autoindex on;
        }}
        location /listings/ {{ alias "{listing_directory}/"; }}
        location /names/ {{ alias "{data_directory}/"; autoindex on; autoindex_format json; }}
        location /icechunk/ {{ alias "{icechunk_directory}/"; }}
    }}
}}
"""


@dataclass(frozen=True)
class Origin:
    link: Link
    icechunk_directory: Path


def write_dotfile_listings(data_directory: Path, output_directory: Path) -> None:
    """Write index pages for the directories with dotfiles, such as Zarr 2 metadata, which autoindex omits."""
    for directory in {path.parent for path in data_directory.rglob(".*")}:
        names = sorted(quote(path.name) + ("/" if path.is_dir() else "") for path in directory.iterdir())
        page_path = output_directory / directory.relative_to(data_directory) / "index.html"
        page_path.parent.mkdir(parents=True, exist_ok=True)
        page_path.write_text("".join(f'<a href="{name}">{name}</a>\n' for name in names))


@contextlib.contextmanager
def open_origin(profile: str, data_directory: Path, work_directory: Path) -> Iterator[Origin]:
    with (
        create_link(profile, limit_by="flow") as link,
        tempfile.TemporaryDirectory(dir=work_directory) as directory,
    ):
        origin = Origin(link, Path(directory) / "icechunk")
        listing_directory = Path(directory) / "listings"
        write_dotfile_listings(data_directory, listing_directory / "data")
        configuration_path = Path(directory) / "nginx.conf"
        configuration_path.write_text(
            CONFIGURATION.format(
                address=CLUSTER_ADDRESS,
                data_directory=data_directory,
                listing_directory=listing_directory,
                icechunk_directory=origin.icechunk_directory,
            )
        )
        command = [*link.cluster_prefix, "nginx", "-p", directory, "-c", str(configuration_path)]
        with subprocess.Popen(command) as server:
            try:
                # nginx writes its pid file after it has bound its sockets.
                while not (Path(directory) / "nginx.pid").exists():
                    if server.poll() is not None:
                        raise SystemExit(f"nginx exited with status {server.returncode}")
                    time.sleep(0.01)
                yield origin
            finally:
                server.terminate()
