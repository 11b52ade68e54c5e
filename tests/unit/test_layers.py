"""A package imports only the packages that precede it in LAYERS."""

import ast
from pathlib import Path

import pinch

SOURCE_DIRECTORY = Path(pinch.__file__).parent
DECISION_LAYERS = ["errors", "model", "scheduler", "inference", "predictors", "simulator"]
SHARED_LAYERS = ["config", "system", "transport"]
WORKER_LAYERS = ["ipc", "reports", "agent", "shared_agent", "exit_hook", "client", "mount", "launcher"]
SERVER_LAYERS = ["node", "storage", "metadata"]
COMMAND_LAYERS = ["cluster", "publisher", "datasets", "planning", "doctor", "demo", "cli"]
LAYERS = [*DECISION_LAYERS, *SHARED_LAYERS, *WORKER_LAYERS, *SERVER_LAYERS, *COMMAND_LAYERS]


def iterate_imported_modules(node):
    """Include imports inside functions, but not those under `if TYPE_CHECKING`."""
    if isinstance(node, ast.Import):
        yield from (alias.name for alias in node.names)
    elif isinstance(node, ast.ImportFrom):
        yield from (f"pinch.{alias.name}" if node.module == "pinch" else node.module for alias in node.names)
    elif not (isinstance(node, ast.If) and ast.unparse(node.test) == "TYPE_CHECKING"):
        for child in ast.iter_child_nodes(node):
            yield from iterate_imported_modules(child)


def iterate_imports():
    """Yield the importing package, the imported package and the imported module."""
    for path in SOURCE_DIRECTORY.rglob("*.py"):
        package = path.relative_to(SOURCE_DIRECTORY).parts[0].removesuffix(".py")
        for module in iterate_imported_modules(ast.parse(path.read_bytes())):
            if module.startswith("pinch.") and package not in ("__init__", "__main__"):
                yield package, module.split(".")[1], module


def test_packages_import_only_lower_layers():
    violations = {
        (package, module)
        for package, imported_package, module in iterate_imports()
        if LAYERS.index(imported_package) > LAYERS.index(package)
    }
    # At exit, the hook calls the handles' code if they were used.
    assert violations == {("exit_hook", "pinch.client.script_run")}


def test_servers_do_not_import_worker_packages():
    assert not [
        (package, module)
        for package, imported_package, module in iterate_imports()
        if package in SERVER_LAYERS and imported_package in WORKER_LAYERS
    ]
