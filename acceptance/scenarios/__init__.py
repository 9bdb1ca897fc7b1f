"""The scenarios by name. Each runs in its own directory, and only adds to its session's record."""

from collections.abc import Callable
from functools import partial

from acceptance.scenarios import api, commands, gate, random_faults, recovery, schedule, shards, short
from acceptance.session import Session

# Records expire, and blobs are deleted, while rounds are being saved.
SHORT_RETENTION_OPTIONS = ["--set=history.max_record_bytes=300000", "--set=history.maintenance_interval_seconds=1"]

SCENARIOS: dict[str, Callable[[Session], None]] = {
    "faults-5": partial(
        random_faults.run_faults,
        options=["--replicas=5", "--standbys=1", *SHORT_RETENTION_OPTIONS],
        shard_count=8,
        kinds=[*random_faults.REPLICA_FAULTS, "restart_one_of_four", "restart_four", "restart_four_with_empty_disk"],
    ),
    "faults-3": partial(random_faults.run_faults, options=["--replicas=3", "--relays=1", "--tls"], shard_count=14),
    "faults-pool": partial(
        random_faults.run_faults, options=["--replicas=3", "--relays=1", "--workers=5"], shard_count=14
    ),
    "shards": shards.run_shards,
    "schedule": schedule.run_schedule,
    "gate": gate.run_gate,
    "recovery": recovery.run_recovery,
    "commands": commands.run_commands,
    "api": api.run_api,
    "short": short.run_short,
}
