"""The command line of a Python process that runs one of Pinch's functions."""

import os
import sys
from pathlib import Path


def create_python_command(module_name: str, function_name: str, *flags: str) -> list[str]:
    """The process has this one's import path and encoding, but imports nothing from the working directory."""
    code = f"import sys; sys.path = sys.argv[1:]; from {module_name} import {function_name} as main; main()"
    import_path = [entry for entry in sys.path if entry not in ("", os.getcwd())]
    import_path.append(str(Path(__file__).parents[3]))
    return [sys.executable, "-I", f"-Xutf8={sys.flags.utf8_mode}", *flags, "-c", code, *import_path]
