"""The record of what clients sent and received, and of the injected faults: one JSON object a line."""

import json
import threading
from collections.abc import Iterable
from pathlib import Path
from typing import Any

Event = dict[str, Any]


class History:
    def __init__(self, path: Path) -> None:
        self.path = path
        self._lock = threading.Lock()

    def append(self, kind: str, **fields: Any) -> Event:
        event = {"kind": kind, **fields}
        line = json.dumps(event) + "\n"
        with self._lock, self.path.open("a") as file:
            file.write(line)
        return event


def load_events(paths: Iterable[Path]) -> list[Event]:
    events = []
    for path in paths:
        with path.open() as file:
            lines = (
                line for line in file if line.endswith("\n")
            )  # A killed client may leave a partial line.
            events += [json.loads(line) | {"line": f"{path}:{n}"} for n, line in enumerate(lines, 1)]
    return events


def select_events(events: list[Event], *kinds: str) -> list[Event]:
    return [event for event in events if event["kind"] in kinds]
