"""Submits retrains through the client, and waits for their results."""

import math


def run_retrain(client, snapshot, *, timeout_seconds=math.inf, **settings):
    """Return the retrain's final status."""
    return client.wait_for_retrain(client.submit_retrain(snapshot, **settings), timeout_seconds=timeout_seconds)


def publish_retrain(client, snapshot, *, timeout_seconds=60, **settings):
    """Like `run_retrain`, and assert that the retrain published its model."""
    status = run_retrain(client, snapshot, timeout_seconds=timeout_seconds, **settings)
    assert status.state == "published", status.reason
    return status


def stop_follow_ups(client):
    """Keep the model in service while a test rewrites its files, which races with the listing after a publication."""
    client.set_schedule(enabled=False)


def retrain_hour(cluster, hour, **settings):
    return run_retrain(cluster.client, f"hour-{hour}", timeout_seconds=120, **settings)


def publish_snapshot(cluster, snapshot):
    """Return the published model."""
    publish_retrain(cluster.client, snapshot, timeout_seconds=math.inf)
    return cluster.client.get_model()
