"""Only a shard of the newest snapshot that both attempts know can show a correction."""

import pytest

from detnewton.formats.content_digests import compute_content_digest, has_changed_shard
from testing.known_issues import check_expectation, expect_known_issue

NEWEST, OLDER = {"a": [("a/0", "1")], "b": [("b/0", "2")]}, {"a": [("a/0", "3")], "b": [("b/0", "4")]}


@pytest.mark.parametrize(
    ("snapshots", "is_correction"),
    [([NEWEST], False), ([NEWEST | {"b": []}, OLDER], False), ([{"a": [("a/0", "5")], "b": []}], True)],
    ids=["shorter_window", "absent_shard", "corrected_shard"],
)
def test_other_content_is_a_correction_only_if_a_file_has_changed(snapshots, is_correction):
    first, second = compute_content_digest([NEWEST, OLDER]), compute_content_digest(snapshots)
    assert first != second
    assert has_changed_shard(first, second) == is_correction


@expect_known_issue("a shard's digest covers only the newest snapshot")
def test_changed_file_of_an_older_snapshot_is_a_correction():
    first, second = (compute_content_digest([NEWEST, older]) for older in (OLDER, OLDER | {"a": [("a/0", "5")]}))
    assert first != second
    check_expectation(has_changed_shard(first, second), (first, second))
