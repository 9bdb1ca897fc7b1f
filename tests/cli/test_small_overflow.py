"""One worker that gets slightly more rows than fit streams the excess, and the others keep all their rows."""

import pytest

from testing.reference import compute_model_gap
from tests.cli.partitions import publish_snapshot, write_partition


@pytest.mark.parametrize(("file_count", "expected_check"), [(26, "exact"), (70, "sampled")])
def test_only_a_large_overflow_of_one_worker_leads_to_summaries(tmp_path, start_cluster, file_count, expected_check):
    """A worker's memory holds 23 files."""
    directory = tmp_path / "data/hour-0"
    paths = write_partition(directory / "region=eu", [20_000] * file_count, 0)
    paths += write_partition(directory / "region=us", [20_000], 1)
    (directory / "_SUCCESS").touch()
    options = ["--workers", 2, "--sites", "eu,us", "--set", "snapshots.site_partition=region"]
    cluster = start_cluster(tmp_path / "data", *options, "--memory-limit", "40MB", replica_count=1)
    model = publish_snapshot(cluster, "hour-0")
    assert model.convergence_check == expected_check
    assert compute_model_gap(model, paths) <= 1e-8
