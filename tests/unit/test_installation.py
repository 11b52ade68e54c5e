"""`pinch node join` spreads a machine's nodes over its disks, and never separates a node from its data."""

import json
from pathlib import Path

import pytest

from pinch.common.errors import UsageError
from pinch.tools.cluster.installation import assign_data_directories


def assign_directories(root, names, disks, existing):
    for directory, name in existing.items():
        (root / directory).mkdir(parents=True, exist_ok=True)
        (root / directory / "identity.json").write_text(json.dumps({"name": name}) if name else "damaged")
    directories = assign_data_directories(names, [Path("/", disk) for disk in disks], root)
    return [str(directories[name].relative_to("/")) for name in names]


@pytest.mark.parametrize(
    ("names", "disks", "existing", "expected"),
    [
        ("a", "x", {}, ["x"]),
        ("a", "x", {"x": "a"}, ["x"]),
        ("abcd", "xy", {}, ["x/a", "y/b", "x/c", "y/d"]),
        ("abcd", "yx", {"x/a": "a", "x/b": "b"}, ["x/a", "x/b", "y/c", "y/d"]),
        ("b", "x", {"x/a": "a", "x/b": "b"}, ["x/b"]),
        ("abc", "xy", {"x": "b"}, ["y/a", "x", "x/c"]),
        ("ab", "xy", {"y/a": None}, ["y/a", "x/b"]),
    ],
)
def test_nodes_keep_their_data_and_new_ones_are_spread(tmp_path, names, disks, existing, expected):
    assert assign_directories(tmp_path, names, disks, existing) == expected


@pytest.mark.parametrize(
    ("names", "existing", "message"),
    [
        ("aa", {}, "listed twice"),
        ("a", {}, "no node is left for /y"),
        ("ab", {"x": "a", "y/a": "a"}, "two data"),
    ],
)
def test_ambiguous_layouts_are_refused(tmp_path, names, existing, message):
    with pytest.raises(UsageError, match=message):
        assign_directories(tmp_path, names, "xy", existing)
