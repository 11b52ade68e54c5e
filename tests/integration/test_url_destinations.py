"""An argument that is a URL works, or is refused with status 2."""

import os
import shlex

import pytest

from tests.support.cluster import create_dataset_name
from tests.support.trees import write_tree


@pytest.fixture(scope="module")
def label(cluster):
    return cluster.publish_files({"a": b"1"}).label


@pytest.mark.parametrize(
    "template",
    [
        "export {label} {prefix}/archive",
        "verify {label} {prefix}/copy",
        "run {label} --output-directory {prefix}/results -- sh -c 'echo > $PINCH_DATA/result'",
        "run {label} --mount-path={prefix}/data true",
        "run --report {prefix}/report.json {label} true",
        "metadata backup {prefix}/catalog.backup",
    ],
)
def test_url_is_not_taken_for_a_directory(cluster, label, tmp_path, template):
    write_tree(tmp_path, {"s3:/bucket/copy/a": b"1"})

    def run_command(prefix):
        arguments = shlex.split(template.format(label=label, prefix=prefix))
        return cluster.run_pinch(*arguments, cwd=tmp_path, check=False)

    # `export` and `verify` accept s3://, which test_bucket_export.py covers.
    for url in ("gs://bucket" if template.startswith(("export", "verify")) else "s3://bucket", "s3:/bucket"):
        result = run_command(url)
        assert (result.returncode, "is a URL" in result.stderr) == (2, True), result.stderr
    assert os.listdir(tmp_path / "s3:/bucket") == ["copy"]
    result = run_command("./s3:/bucket")
    assert result.returncode == 0, result.stderr


@pytest.mark.parametrize("template", ["export {} copy", "verify {}", "ls {}", "cat {}", "run {} true"])
def test_url_is_no_dataset_name(cluster, tmp_path, template):
    result = cluster.run_pinch(*template.format("s3://bucket/a").split(), cwd=tmp_path, check=False)
    assert (result.returncode, os.listdir(tmp_path)) == (2, [])


def test_analysis_receives_its_urls(cluster, label):
    result = cluster.run_pinch("run", label, "echo", "s3://bucket/a", "--report", "s3://bucket/b")
    assert result.stdout == "s3://bucket/a --report s3://bucket/b\n"


def test_source_url_is_never_a_relative_path(cluster, tmp_path):
    name = create_dataset_name()
    write_tree(tmp_path, {"Unknown:/host/a": b"1", "host/a": b"1", "a b/a": b"2"})
    for url in ("Unknown://host", "Unknown:/host", "file://host"):
        assert cluster.run_pinch("publish", url, name, cwd=tmp_path, check=False).returncode == 2
    cluster.run_pinch("publish", (tmp_path / "a b").as_uri(), name)
    assert cluster.read_files(name) == {"a": b"2"}
    cluster.run_pinch("publish", f"file:{tmp_path}/host", name, "--allow-removal")
    assert cluster.read_files(name) == {"a": b"1"}
