"""Refusal of tables whose log decides which files hold the current rows. Their directories keep removed files too."""

import os
import posixpath

from pyarrow import fs

from detnewton.errors import InputError

_MARKERS = {
    "_delta_log": "a Delta Lake table",
    ".hoodie": "an Apache Hudi table",
    ".hoodie_partition_metadata": "an Apache Hudi table",
    ".hoodie_partition_metadata.parquet": "an Apache Hudi table",
    "_spark_metadata": "the output of a Spark streaming query",
}
_ICEBERG_SUFFIXES = (".metadata.json", ".metadata.json.gz")


def check_entry_names(directory: str, names: list[str]) -> None:
    """Raise `InputError` if one of the `names` in `directory` belongs to a table's log."""
    for name in names:
        if kind := "an Apache Iceberg table" if name.endswith(_ICEBERG_SUFFIXES) else _MARKERS.get(name):
            raise InputError(
                f"{directory}/{name} belongs to {kind}, whose files may include removed or uncommitted rows: "
                "export its current rows to a directory of plain Parquet files"
            )


def check_parents(filesystem: fs.FileSystem, directory: str) -> None:
    """Raise `InputError` if `directory` is a partition of such a table, or an Iceberg table's `data` directory."""
    root = os.path.realpath(directory) if isinstance(filesystem, fs.LocalFileSystem) else directory
    while "=" in posixpath.basename(root):
        root = posixpath.dirname(root)
        for name in "_delta_log", "_spark_metadata":
            if _list_names(filesystem, f"{root}/{name}"):
                check_entry_names(root, [name])
    if posixpath.basename(root) == "data" and (parent := posixpath.dirname(root)):
        metadata_directory = posixpath.join(parent, "metadata")
        check_entry_names(metadata_directory, _list_names(filesystem, metadata_directory))


def _list_names(filesystem: fs.FileSystem, directory: str) -> list[str]:
    try:
        return [entry.base_name for entry in filesystem.get_file_info(fs.FileSelector(directory, allow_not_found=True))]
    except OSError as error:
        # Credentials may be limited to the snapshot's own prefix.
        if isinstance(error, PermissionError | NotADirectoryError) or "ACCESS_DENIED" in str(error):
            return []
        raise
