"""`detnewton status`"""

import argparse

from detnewton.api import ClusterStatus, ModelStatus, ReplicaStatus, RetrainStatus
from detnewton.cli.connection import add_connection_options, create_client
from detnewton.cli.options import add_json_option
from detnewton.cli.output import format_table, format_time, print_result

MAX_LISTED_SHARDS = 10


def configure_parser(parser: argparse.ArgumentParser) -> None:
    add_connection_options(parser)
    add_json_option(parser)
    parser.set_defaults(run=print_status)


def print_status(arguments: argparse.Namespace) -> None:
    status = create_client(arguments).get_status()
    print_result(status, _format_status(status), as_json=arguments.json)


def _format_status(status: ClusterStatus) -> str:
    replicas = [(item.name, item.url, item.latest_version or "-", _describe_replica(item)) for item in status.replicas]
    sites = [(site.site or "-", site.worker_count, site.shard_count) for site in status.sites]
    lines = [
        format_table(("replica", "url", "version", "state"), replicas),
        "",
        format_table(("site", "workers", "shards"), sites),
        "",
        f"published version: {status.published_version or 'none'}",
        *(_describe_retrain(status.retrain) if status.retrain else ["no current retrain"]),
        *(f"queued: retrain {retrain_id}" for retrain_id in status.queued_retrain_ids),
    ]
    if status.schedule and status.schedule.next_due_at:
        lines.append(f"next scheduled retrain: {format_time(status.schedule.next_due_at)}")
    if len(status.models) > 1:
        header = ("model", "published", "snapshot", "next scheduled retrain")
        lines += ["", format_table(header, [_describe_model(model) for model in status.models])]
    return "\n".join(lines)


def _describe_model(model: ModelStatus) -> tuple[object, ...]:
    due_time = format_time(model.schedule.next_due_at) if model.schedule.next_due_at else "-"
    return model.name, model.published_version or "-", model.published_snapshot or "-", due_time


def _describe_replica(replica: ReplicaStatus) -> str:
    if not replica.is_reachable:
        return "unreachable"
    if not replica.is_ready:
        return f"not ready: {replica.reason}"
    return "leader" if replica.is_leader else "follower"


def _describe_retrain(retrain: RetrainStatus) -> list[str]:
    lines = [
        f"retrain {retrain.id} of snapshot {retrain.snapshot} for model {retrain.model}: {retrain.state}, "
        f"{retrain.round_count} rounds in {retrain.age_seconds:.1f} s"
    ]
    if retrain.reason:
        lines.append(f"  {retrain.reason}")
    if progress := retrain.progress:
        if awaited := progress.awaited_shards:
            lines.append(f"  awaiting {len(awaited)} shards: {', '.join(awaited[:MAX_LISTED_SHARDS])}")
        lines += [f"  {error}" for error in progress.shard_errors.values()][:MAX_LISTED_SHARDS]
    return lines
