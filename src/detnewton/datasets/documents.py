"""Tells a JSON document that lies beside data files from a table that was written as one JSON object."""

from collections import defaultdict
from typing import Any

import msgspec

from detnewton.model.cell_text import NUMBER
from detnewton.readers.stores.data_file import DataFile

_MAX_DOCUMENT_BYTES = 2**20
_MAX_SECTION_KEY_COUNT = 16
_OWN_KEYS = {"feature_names", "coefficients", "intercept"}, {"format_version", "shards"}
"""Of a model and of a manifest."""


def is_document(file: DataFile) -> bool:
    """Return whether `file` is one small JSON object without rows or columns of numbers, such as a schema."""
    if file.size > _MAX_DOCUMENT_BYTES:
        return False
    with file.open_stream() as source:
        try:
            content = msgspec.json.decode(source.read())
            return isinstance(content, dict) and (
                any(map(set(content).issuperset, _OWN_KEYS)) or not _has_table(content)
            )
        except (ValueError, RecursionError):
            return False


def _list_values(container: object) -> list[object]:
    return list(container.values()) if isinstance(container, dict) else container if isinstance(container, list) else []


def _has_table(container: object) -> bool:
    """Return whether it has, at any depth, a list of records or several columns of one shape, with a number."""
    if isinstance(container, dict) and _is_field_list(container.get("fields")):
        container = {key: value for key, value in container.items() if key != "fields"}
    children = [child for child in _list_values(container) if isinstance(child, dict | list)]
    groups: dict[object, list[Any]] = defaultdict(list)
    for child in children:
        groups[frozenset(child) if isinstance(child, dict) else len(child)].append(child)
    for group in groups.values():
        is_tabular = not isinstance(container, dict) or (len(group) > 1 and not _are_sections(container, group))
        if is_tabular and any(_is_number(value) for child in group for value in _list_values(child)):
            return True
    return any(map(_has_table, children))


def _is_field_list(value: object) -> bool:
    """Return whether it lists the fields of an Avro, Spark or BigQuery schema, which may have numeric attributes."""
    return isinstance(value, list) and all(isinstance(item, dict) and {"name", "type"} <= set(item) for item in value)


def _are_sections(container: dict[str, Any], group: list[Any]) -> bool:
    """Return whether `group`, children of one shape, are a few named objects without labels, such as splits."""
    if not isinstance(group[0], dict) or max(len(group), len(group[0])) > _MAX_SECTION_KEY_COUNT:
        return False
    if any(key[:1].isdigit() for key in (*container, *group[0])):  # An index of rows.
        return False
    vectors = [*map(_list_values, group), *([child[key] for child in group] for key in group[0])]
    return not any(map(_could_be_labels, vectors))


def _could_be_labels(values: list[object]) -> bool:
    return all(value in (0, 1, -1, "0", "1") for value in values) and any(value != -1 for value in values)


def _is_number(value: object) -> bool:
    return type(value) in (int, float) or (isinstance(value, str) and bool(NUMBER.fullmatch(value)))
