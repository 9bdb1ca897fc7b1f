"""Test modules are leaves of the import graph: what they share belongs in a helper module or a conftest.py."""

import ast
from pathlib import Path

import pytest

ROOT = Path(__file__).parent.parent


def list_imported_names(source):
    """Return the dotted name of each module or attribute that `source` imports, at any depth."""
    return [
        f"{node.module or ''}.{alias.name}" if isinstance(node, ast.ImportFrom) else alias.name
        for node in ast.walk(ast.parse(source))
        if isinstance(node, ast.Import | ast.ImportFrom)
        for alias in node.names
    ]


def is_in_test_module(name):
    package, *parts = name.split(".")
    return package in ("tests", "") and any(part.startswith("test_") for part in parts)


def is_in_experiments(name):
    return name.split(".")[0] == "experiments"


@pytest.mark.parametrize(
    ("directories", "is_forbidden"),
    [
        (["tests", "testing", "benchmarks", "docs", "experiments"], is_in_test_module),
        (["tests", "testing"], is_in_experiments),
    ],
    ids=["test modules", "experiments"],
)
def test_forbidden_modules_are_not_imported(directories, is_forbidden):
    paths = [path for directory in directories for path in (ROOT / directory).rglob("*.py")]
    assert Path(__file__) in paths
    imports = [(path, name) for path in paths for name in list_imported_names(path.read_text())]
    assert [f"{path.relative_to(ROOT)} imports {name}" for path, name in imports if is_forbidden(name)] == []
