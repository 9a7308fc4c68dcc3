"""The import boundaries that docs/development.md states, including imports inside functions."""

import ast
from pathlib import Path

import pytest

import guildhall

SOURCE_DIRECTORY = Path(guildhall.__file__).parent
# From the lowest layer to the highest. A module belongs to the component that is its longest prefix, and may
# import only that component and those of lower layers.
LAYERS = (
    ("errors",),
    ("system",),
    ("data.hashing", "formats"),
    ("accounting", "schemas.problems"),
    ("config", "proofs"),
    ("data", "wire", "system.metrics"),
    ("models", "scheduling", "schemas", "transport"),
    ("backends",),
    ("codecs",),
    ("client", "learning"),
    ("ledger",),
    ("dataplane",),
    ("scoring",),
    ("protection", "trials"),
    ("agent", "api", "custodian", "ledger.replica", "member", "orchestrator", "worker"),
    ("ledger.main", "ledger.maintenance", "proofs.verification"),
    ("cluster",),
    ("testing",),
    ("cli",),
    ("__main__", "testing.faults.instrumented"),
)
LAYER_INDEXES = {component: index for index, layer in enumerate(LAYERS) for component in layer}
ROLES = {"agent", "api", "custodian", "ledger.replica", "orchestrator", "worker"}
EXEMPT_IMPORTS = {
    # The launcher loads the model before it forks the agents.
    ("cluster.launcher", "agent.main.preload_agent"),
}


def get_component(name):
    components = [component for component in LAYER_INDEXES if f"{name}.".startswith(f"{component}.")]
    assert components, f"guildhall.{name} belongs to no component; add its package to LAYERS"
    return max(components, key=len)


def is_import_allowed(importer, imported):
    source, target = get_component(importer), get_component(imported)
    if source == "cluster" and target in ROLES:
        return False
    return source == target or LAYER_INDEXES[target] < LAYER_INDEXES[source]


def list_imports(path):
    """Return the dotted names, relative to guildhall, that the file imports from guildhall."""
    names = []
    for node in ast.walk(ast.parse(path.read_bytes())):
        if isinstance(node, ast.Import):
            names += [alias.name for alias in node.names]
        elif isinstance(node, ast.ImportFrom):
            assert node.level == 0, f"{path}:{node.lineno} has a relative import"
            names += [f"{node.module}.{alias.name}" for alias in node.names]
    return [name.removeprefix("guildhall.") for name in names if name.startswith("guildhall.")]


def test_source_imports_only_lower_layers():
    imports = [
        (".".join(path.relative_to(SOURCE_DIRECTORY).with_suffix("").parts), imported)
        for path in sorted(SOURCE_DIRECTORY.rglob("*.py"))
        for imported in list_imports(path)
    ]

    assert {pair for pair in imports if not is_import_allowed(*pair)} == EXEMPT_IMPORTS


@pytest.mark.parametrize(
    ("importer", "imported"),
    [
        ("worker.core", "orchestrator.step.Pin"),
        ("api.reader", "ledger.replica.core.ReplicaCore"),
        ("transport.routes", "worker.core"),
        ("cluster.placement", "orchestrator.assignment"),
        ("ledger.client", "testing.memory_store"),
    ],
)
def test_import_across_a_boundary_is_refused(importer, imported):
    assert not is_import_allowed(importer, imported)
