import ast
from collections import Counter
from pathlib import Path

PACKAGE_DIRECTORY = Path(__file__).parent.parent / "src" / "detnewton"


def test_each_class_name_is_defined_once_outside_the_frozen_format():
    paths = set(PACKAGE_DIRECTORY.rglob("*.py")) - set(PACKAGE_DIRECTORY.glob("formats/v1/*.py"))
    nodes = (node for path in paths for node in ast.parse(path.read_text()).body)
    counts = Counter(node.name.lstrip("_") for node in nodes if isinstance(node, ast.ClassDef))
    assert counts["Model"] == 1
    assert [name for name, count in counts.items() if count > 1] == []
