"""The `pinch` command. Each subcommand is the `command` attribute of one public module, imported on use."""

import gc
import sys

from pinch.errors import PinchError


def main() -> None:
    if sys.argv[1:2] == ["run"]:
        gc.disable()  # Until the imports are done.
        from pinch.launcher.spare_agent import fork_spare_agent

        fork_spare_agent()
    from pinch.cli._group import group

    try:
        group(prog_name="pinch")
    except PinchError as error:
        print(f"pinch: {error}", file=sys.stderr)
        sys.exit(error.exit_status)
