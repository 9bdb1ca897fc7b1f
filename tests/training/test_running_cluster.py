"""Slow workers against real processes and sockets."""

from detnewton.datasets.synthetic.files import write_snapshot
from detnewton.datasets.synthetic.spec import Layout, SyntheticSpec
from testing.reference import compute_model_gap
from tests.training.delayed_workers import replace_workers, set_reply_delays


def test_a_different_straggler_in_each_round_still_gives_the_optimum_of_all_data(tmp_path, start_cluster):
    spec = SyntheticSpec(shard_count=20, rows_per_shard=2000, feature_count=10, layout=Layout.REGIONAL)
    paths = write_snapshot(spec, tmp_path / "data" / "hour-0")
    cluster = start_cluster(tmp_path / "data", replica_count=1)
    with replace_workers(cluster):
        set_reply_delays(cluster, 0, delay_seconds=3600, random_count=1)
        status = cluster.client.wait_for_retrain(cluster.client.submit_retrain("hour-0"), timeout_seconds=120)
    model = cluster.client.get_model()
    assert all(overview.absent_shard_count >= 1 for overview in status.rounds)
    assert (status.state, model.missing_shards) == ("published", [])
    assert compute_model_gap(model, paths) <= 1e-8
