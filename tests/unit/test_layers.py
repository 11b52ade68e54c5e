"""A package imports only the packages that precede it in LAYERS, and no modules import each other."""

import ast
import graphlib
from pathlib import Path

import pinch

SOURCE_DIRECTORY = Path(pinch.__file__).parent
LAYERS = [
    "common.errors",
    "model",
    *(f"policy.{name}" for name in ("routing", "scheduler", "inference", "predictors", "simulator")),
    *(f"common.{name}" for name in ("config_file", "config", "system", "transport")),
    *(f"worker.{name}" for name in ("ipc", "reports", "fetch", "lookahead", "agent", "shared_agent")),
    *(f"worker.{name}" for name in ("client", "outputs", "mount", "gateway", "run")),
    *(f"server.{name}" for name in ("node", "storage", "cache", "metadata")),
    *(f"tools.{name}" for name in ("iteration", "process_pool", "cluster")),
    *(f"tools.datasets.{name}" for name in ("fetcher", "tree", "diff")),  # The readers of a version.
    *(f"tools.{name}" for name in ("publisher", "datasets", "saving", "studies")),
    *(f"tools.{name}" for name in ("planning", "doctor", "demo")),
    "cli",
]


def iterate_imported_modules(node):
    """Include imports inside functions, but not those under `if TYPE_CHECKING`."""
    if isinstance(node, ast.Import):
        yield from (alias.name for alias in node.names)
    elif isinstance(node, ast.ImportFrom):
        yield from (f"{node.module}.{alias.name}" for alias in node.names)
    elif not (isinstance(node, ast.If) and ast.unparse(node.test) == "TYPE_CHECKING"):
        for child in ast.iter_child_nodes(node):
            yield from iterate_imported_modules(child)


def read_import_graph():
    """Map each module to the modules that it imports, all named without the prefix `pinch.`."""
    paths = {
        ".".join(path.relative_to(SOURCE_DIRECTORY).with_suffix("").parts): path
        for path in SOURCE_DIRECTORY.rglob("*.py")
        if not path.name.startswith("__")
    }
    graph = {}
    for module, path in paths.items():
        imports = iterate_imported_modules(ast.parse(path.read_bytes()))
        names = {name.removeprefix("pinch.") for name in imports if name.startswith("pinch.")}
        graph[module] = (names | {name.rpartition(".")[0] for name in names}) & paths.keys()
    return graph


def get_layer_index(module):
    return LAYERS.index(max((layer for layer in LAYERS if f"{module}.".startswith(f"{layer}.")), key=len))


def list_imports():
    return [(module, imported) for module, imports in read_import_graph().items() for imported in imports]


def test_packages_import_only_lower_layers():
    violations = {
        (module, imported)
        for module, imported in list_imports()
        if get_layer_index(imported) > get_layer_index(module)
    }
    assert not violations


def test_servers_do_not_import_worker_packages():
    assert not [
        (module, imported)
        for module, imported in list_imports()
        if module.startswith("server.") and imported.startswith("worker.")
    ]


def test_modules_have_no_import_cycle():
    assert list(graphlib.TopologicalSorter(read_import_graph()).static_order())
