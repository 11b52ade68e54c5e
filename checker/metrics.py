"""Samples the nodes' metrics, to show whether proxies carried load."""

import http.client
import json
import re
import ssl
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from checker.commands import Pinch
from checker.history import History

SAMPLE_INTERVAL_SECONDS = 2


def record_metrics(pinch: Pinch, history: History, directory: Path, seconds: float) -> None:
    pinch.call_checked("cluster", "monitoring", directory)
    targets = json.loads((directory / "targets.json").read_text())
    urls = [f"{target['labels']['__scheme__']}://{target['targets'][0]}/metrics" for target in targets]
    headers = {"Authorization": f"Bearer {(directory / 'token').read_text()}"}
    tls_context = ssl.create_default_context(cafile=directory / "ca.pem")

    def fetch_forwarded_bytes(url: str) -> int | None:
        try:
            request = urllib.request.Request(url, headers=headers)
            with urllib.request.urlopen(request, timeout=1, context=tls_context) as response:
                text = response.read().decode()
        except (OSError, http.client.HTTPException):
            return None
        return int(float(re.findall(r"(?m)^pinch_read_forwarded_bytes_total (\S+)", text)[0]))

    deadline = time.time() + seconds
    with ThreadPoolExecutor(32) as pool:
        while (start := time.time()) < deadline:
            values = zip(urls, pool.map(fetch_forwarded_bytes, urls), strict=True)
            forwarded_bytes = {url: value for url, value in values if value is not None}
            history.append("metrics", start=start, end=time.time(), forwarded_bytes=forwarded_bytes)
            time.sleep(max(start + SAMPLE_INTERVAL_SECONDS - time.time(), 0))
