"""`detnewton status`"""

import argparse
from collections import Counter

from detnewton.api import ClusterStatus, ModelStatus, Problem, ReplicaStatus, RetrainStatus, SiteStatus, VersionOrigin
from detnewton.cli.connection import add_connection_options, create_client
from detnewton.cli.model_table import describe_omitted_sites, describe_schedule, format_model_table
from detnewton.cli.options import add_json_option
from detnewton.cli.output import format_table, format_time, join_lines, print_result
from detnewton.formats.reports import WorkerState
from detnewton.formats.settings import DEFAULT_MODEL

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
    site_header = ("site", "workers", "unresponsive", "disconnected", "shards")
    default_model = next((model for model in status.models if model.name == DEFAULT_MODEL), None)
    lines = [
        *([line for problem in status.problems for line in _describe_problem(problem)] or ["no problems"]),
        "",
        *format_table(("replica", "url", "version", "state"), replicas).splitlines(),
        "",
        *format_table(site_header, [_describe_site(site) for site in status.sites]).splitlines(),
        "",
    ]
    if default_model is None:
        return join_lines([*lines, f"{status.replica} is not ready, so the models and the retrains are unknown"])
    lines += [
        f"published version: {_describe_publication(default_model)}",
        *(_describe_retrain(status.retrain) if status.retrain else ["no current retrain"]),
        *(
            f"{'running' if key in status.running_retrain_ids else 'queued'}: retrain {key}"
            for key in status.queued_retrain_ids
        ),
    ]
    if status.schedule and (status.schedule.next_due_at or status.schedule.is_paused):
        lines.append(f"next scheduled retrain: {describe_schedule(status.schedule)}")
    if len(status.models) > 1:
        lines += ["", *format_model_table(status.models).splitlines()]
    return join_lines(lines)


def _describe_problem(problem: Problem) -> list[str]:
    actions = [f"{action.text} {action.command}".rstrip() for action in problem.actions]
    return [f"{problem.severity}: {problem.message}", *(f"  {line}" for line in (problem.cause, *actions) if line)]


def _describe_publication(model: ModelStatus) -> str:
    if (published := model.published) is None:
        return "none, because the model was deleted" if model.is_deleted else "none"
    text = f"{published.version} of {published.snapshot}{describe_omitted_sites(published.suspended_sites)}"
    text += f", trained {format_time(published.trained_at or published.committed_at)}"
    if published.origin is not VersionOrigin.RETRAIN:
        text += f" ({published.origin}: a copy of version {published.source_version})"
    return text + ", stale" * model.is_stale


def _describe_site(site: SiteStatus) -> tuple[object, ...]:
    workers = f"{site.worker_count - site.unresponsive_worker_count} / {site.expected_worker_count}"
    disconnected_count = site.expected_worker_count - site.worker_count
    return site.site or "-", workers, site.unresponsive_worker_count, disconnected_count, site.shard_count or "-"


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
        if counts := Counter(worker.state for worker in progress.workers):
            lines.append(
                f"  workers: {', '.join(f'{counts[state]} {state}' for state in WorkerState if counts[state])}"
            )
        lines += [
            f"  round {move.round_number}: others took {move.split_count} splits of {move.worker} ({move.cause})"
            for move in progress.moves[-MAX_LISTED_SHARDS:]
        ]
    return lines
