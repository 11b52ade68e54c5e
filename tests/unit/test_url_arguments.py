"""No parameter of any command takes a URL for a local path."""

import click
import pytest

from pinch.cli._group import group

# These interpret a URL, or are no path. tests/integration/test_url_destinations.py runs them.
INTERPRETED_METAVARS = (
    "NAME[@VERSION]",
    "NAME@VERSION",
    "[NAME]",
    "[SOURCE]",
    "[--] COMMAND...",
    "TEXT",
    "ORIGIN",
)
BUCKET_PARAMETERS = [("export", "directory"), ("verify", "directory")]  # See test_bucket_export.py.
URLS = [
    "s3://bucket/key",
    "S3://bucket",
    "file:///tmp/a",
    "file:/tmp/b",
    "s3:/bucket/from-pathlib",
    "simplecache::gs://bucket/a",
    "https://u:secret@host/a",
]


def iterate_text_parameters(command, names):
    for parameter in command.params:
        is_number = parameter.type.name.startswith(("integer", "float", "choice", "boolean"))
        if not (is_number or (parameter.metavar or "").startswith(INTERPRETED_METAVARS)):
            yield pytest.param(command, parameter, id=" ".join([*names, parameter.opts[-1]]))
    for name in command.list_commands(None) if isinstance(command, click.Group) else ():
        yield from iterate_text_parameters(command.get_command(None, name), [*names, name])


@pytest.mark.parametrize(("command", "parameter"), list(iterate_text_parameters(group, [])))
def test_url_is_refused_although_such_a_path_exists(tmp_path, monkeypatch, command, parameter):
    def convert_text(text):
        with click.Context(command) as context:
            is_sequence = parameter.multiple or parameter.nargs != 1
            return parameter.type_cast_value(context, [text] if is_sequence else text)

    monkeypatch.chdir(tmp_path)
    accepts_bucket = any(
        command is group.get_command(None, command_name) and parameter.name == parameter_name
        for command_name, parameter_name in BUCKET_PARAMETERS
    )
    for url in URLS:
        if accepts_bucket and url.startswith("s3://"):
            assert convert_text(url) == url
            continue
        (path := tmp_path / url).parent.mkdir(parents=True, exist_ok=True)
        path.mkdir() if parameter.type.name == "directory" else path.write_text("kept")
        with pytest.raises(click.BadParameter, match="is a URL") as error:
            convert_text(url)
        assert error.value.exit_code == 2 and "secret" not in error.value.format_message()
        assert path.is_dir() or path.read_text() == "kept"
        assert convert_text(f"./{url}")
