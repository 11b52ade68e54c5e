"""Reruns of a killed publish whose commit attempts are unknown, as those of an earlier release are."""

import pytest

from pinch.common.errors import UsageError
from pinch.tools.publisher.derivation import Derivation
from tests.support.trees import write_tree


@pytest.mark.parametrize("derivation", [None, Derivation(base="1")])
def test_rerun_without_its_attempts_undoes_no_later_version(cluster, tmp_path, monkeypatch, derivation):
    name = cluster.publish_files({"a": b"1"}).dataset_name
    source = write_tree(tmp_path / "source", {"a": b"1", "b": b"2"})
    with monkeypatch.context() as patches, pytest.raises(ZeroDivisionError):
        patches.setenv("XDG_STATE_HOME", str(tmp_path / "state"))
        cluster.publish_directory(source, name, derivation=derivation, acknowledge=lambda result: 1 / 0)
    cluster.publish_directory(write_tree(tmp_path / "addition", {"c": b"3"}), name, derivation=Derivation())
    with pytest.raises(UsageError, match=f"{name}@2 may be the result .* changes of {name}@3"):
        cluster.publish_directory(source, name, derivation=derivation)
    assert cluster.read_files(name) == {"a": b"1", "b": b"2", "c": b"3"}
    assert cluster.publish_directory(source, name, derivation=derivation).number == 4


@pytest.mark.parametrize("derivation", [None, Derivation(base="1"), Derivation()])
def test_rerun_without_its_attempts_finds_the_latest_version(cluster, tmp_path, monkeypatch, derivation):
    name = cluster.publish_files({"a": b"1"}).dataset_name
    source = write_tree(tmp_path / "source", {"a": b"1", "b": b"2"})
    with monkeypatch.context() as patches, pytest.raises(ZeroDivisionError):
        patches.setenv("XDG_STATE_HOME", str(tmp_path / "state"))
        cluster.publish_directory(source, name, derivation=derivation, acknowledge=lambda result: 1 / 0)
    assert cluster.publish_directory(source, name, derivation=derivation).number == 2
