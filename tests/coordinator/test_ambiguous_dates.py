"""The name of a directory does not always show whether it is a date or an id."""

import pytest

from detnewton.cluster.source import prepare_source
from detnewton.formats.settings import TrainingSettings
from tests.coordinator.test_snapshots import create_files
from tests.support.known_issues import check_expectation, expect_known_issue


@expect_known_issue("train decides from the name alone whether the input's parent is a date")
@pytest.mark.parametrize(
    ("name", "expected"),
    [("advertisers/200111/hour=1", "hour=1"), ("jahr=2027/monat=03/tag=01", "jahr=2027/monat=03/tag=01")],
)
def test_snapshot_name_includes_only_date_directories(tmp_path, name, expected):
    create_files(tmp_path, f"{name}/a.parquet")
    source = prepare_source(str(tmp_path / name), None, tmp_path, TrainingSettings(window=2))
    check_expectation(source.snapshot == expected, source.snapshot)
