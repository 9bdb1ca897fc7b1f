"""The current version of a table comes from its log, and not from a cache or a hint."""

import gzip
import random
import shutil
from pathlib import Path

import pytest
from deltalake import DeltaTable, write_deltalake

from detnewton.datasets.table_logs.roots import find_current_files
from detnewton.errors import InputError
from testing.tables import append_hours, create_iceberg_table, create_rows, list_files


def list_paths(root):
    return sorted(file.path for file in find_current_files(str(root)))


@pytest.mark.parametrize("seed", range(3))
def test_delta_files_equal_the_librarys_after_restores(tmp_path, seed):
    """A listing follows only some changes, so its cache is at any distance from the restored version."""
    generator, root = random.Random(seed), append_hours(tmp_path / "table", [1])
    backups = [shutil.copytree(root, tmp_path / "first")]
    for step in range(40):
        action = generator.choice(["append", "append", "overwrite", "backup", "restore", "checkpoint"])
        if action == "backup":
            backups.append(shutil.copytree(root, tmp_path / str(step)))
        elif action == "restore":
            shutil.rmtree(root)
            shutil.copytree(generator.choice(backups), root)
        elif action == "checkpoint":
            DeltaTable(root).create_checkpoint()
        else:
            write_deltalake(root, create_rows(1, step, 10), partition_by=["hour"], mode=action)
        if generator.random() < 0.6:
            assert list_paths(root) == sorted(DeltaTable(root).file_uris())


def test_delta_correction_with_the_version_of_a_withdrawn_compaction_is_a_correction(tmp_path):
    root = append_hours(tmp_path / "table", [1, 1])
    DeltaTable(root).optimize.compact()
    commit, compacted_key = root / f"_delta_log/{2:020d}.json", list_files(root, "hour=1").snapshot_key
    content = commit.read_text()
    commit.unlink()
    commit.write_text(content.replace('"dataChange":false', '"dataChange":true'))
    assert list_files(root, "hour=1").snapshot_key != compacted_key


def write_versions(directory, names):
    """Each version overwrites the previous one. Return the table's directory, and the last version's files."""
    table = create_iceberg_table(directory)
    root = Path(table.location().removeprefix("file://"))
    for seed, name in enumerate(names):
        (table.overwrite if seed else table.append)(create_rows(1, seed, 10))
        content = Path(table.metadata_location.removeprefix("file://")).read_bytes()
        (root / "metadata" / name).write_bytes(gzip.compress(content) if ".gz" in name else content)
    return root, [task.file.file_path.removeprefix("file://") for task in table.scan().plan_files()]


@pytest.mark.parametrize("suffix", [".metadata.json", ".gz.metadata.json"])
def test_iceberg_version_hint_is_only_a_hint(tmp_path, suffix):
    root, expected = write_versions(tmp_path, ["v8.metadata.json", f"v9{suffix}", f"v10{suffix}"])
    for hint in "10", "10\n", "9", "8", "v8.metadata.json", "3", "11", "", "\0\0":
        (root / "metadata/version-hint.text").write_text(hint)
        assert list_paths(root) == expected, hint


def test_iceberg_hint_may_name_a_file_of_a_catalog(tmp_path):
    root, expected = write_versions(tmp_path, ["00007-a.metadata.json"])
    for hint in "00007-a", "00007-a.metadata.json\n":
        (root / "metadata/version-hint.text").write_text(hint)
        assert list_paths(root) == expected
    (root / "metadata/version-hint.text").write_text("00008-b")
    with pytest.raises(InputError, match="no metadata file for the version hint '00008-b'"):
        list_paths(root)


def test_iceberg_version_with_the_earlier_compressed_suffix_is_not_skipped(tmp_path):
    root, _ = write_versions(tmp_path, ["v1.metadata.json", "v2.metadata.json.gz"])
    (root / "metadata/version-hint.text").write_text("1")
    with pytest.raises(InputError, match=r"must be named v2\.gz\.metadata\.json"):
        list_paths(root)
