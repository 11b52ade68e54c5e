"""What an earlier run with the same command has read never decides whether a run is admitted."""

import subprocess

import pytest

from tests.support.trees import create_random_bytes, write_tree

FILES = {f"sub-{index}": create_random_bytes(1 << 20, index) for index in range(4)}


@pytest.mark.parametrize(
    "change",
    [None, "token", "variable", "directory", "standard input", "nested file", "named file", "unnamed file"],
)
def test_run_with_another_input_is_admitted(cluster, tmp_path, change):
    version = cluster.publish_files(FILES)
    files = {"work/settings/subject": b"*", "named": b"*", "unnamed": b"*", "other/settings/subject": b"1"}
    directory = write_tree(tmp_path, files) / "work"
    # The narrowest selection wins.
    script = """
        read subject; subject=$(printf '%s\\n' "$subject" "$SUBJECT" "$(cat settings/subject)" \\
            "$(cat "$0")" "$(cat ../unnamed)" | grep 1 || echo '*')
        grep -q student "$PINCH_CONFIG" && subject=1
        cat "$PINCH_DATA"/sub-$subject | wc -c
    """

    def run_analysis(max_fetch, **options):
        limits = [
            "--max-fetch",
            max_fetch,
            *([] if change or max_fetch == "100%" else ["--stall-timeout", "1"]),
        ]
        command = ["run", version.label, *limits, "sh", "-c", script, tmp_path / "named"]
        defaults = {"cwd": directory} | ({} if "stdin" in options else {"stdin": subprocess.DEVNULL})
        return cluster.run_pinch(*command, check=False, **defaults | options)

    assert run_analysis("100%").stdout == f"{4 << 20}\n"
    (directory / "first.log").write_text("text")
    options = {}
    if change == "token":
        config_file = tmp_path / "student.toml"
        grant = ["--role", "read", "--dataset", version.dataset_name, "--user", "student"]
        cluster.run_pinch("token", "create", *grant, "--output", config_file)
        config_file.write_text(config_file.read_text() + "\n# student\n")
        options["environment"] = cluster.environment | {"PINCH_CONFIG": str(config_file)}
    elif change == "variable":
        options["environment"] = cluster.environment | {"SUBJECT": "1"}
    elif change == "directory":
        options["cwd"] = tmp_path / "other"
    elif change in ("nested file", "named file"):
        (directory / "settings/subject" if change == "nested file" else tmp_path / "named").write_text("1")
    elif change == "unnamed file":
        (tmp_path / "unnamed").write_text("1")
    with open(tmp_path / "other/settings/subject") as file:
        result = run_analysis("50%", **options, **({"stdin": file} if change == "standard input" else {}))
    if change:
        assert (result.returncode, result.stdout) == (0, f"{1 << 20}\n"), result.stderr
    else:
        assert result.returncode == 69 and "reached the --max-fetch limit" in result.stderr
        assert int(result.stdout or 0) <= 2 << 20
