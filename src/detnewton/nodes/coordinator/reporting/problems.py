"""What an operator must know and do, derived from the status. The dashboard and `detnewton status` both show it."""

import shlex
from collections.abc import Iterator, Mapping, Sequence

from msgspec import UNSET
from msgspec.structs import replace

from detnewton.api import Action, ClusterStatus, ConnectionState, ModelStatus, Problem, RetrainStatus, Severity
from detnewton.config.deployment import DeploymentConfig
from detnewton.control.attempts import is_in_service
from detnewton.control.labels import describe_reserved_features
from detnewton.control.order import parse_snapshot, resolve_snapshot
from detnewton.control.schedule import describe_label_mismatch, is_plain_pause, list_schedules
from detnewton.control.state import ClusterState, Interruption, ModelRecord, Retrain, TrainingRequest
from detnewton.formats.reports import RetrainState, WorkerState
from detnewton.formats.settings import DEFAULT_MODEL, TrainingSettings
from detnewton.training.retrain.progress import list_names


def list_problems(
    status: ClusterStatus,
    yielded: RetrainStatus | None,
    unpublished: Mapping[str, tuple[Retrain, Action]],
    mismatched_labels: Mapping[str, tuple[str, str]] = {},
    schedule_problems: Mapping[str, str] = {},
    late_retrains: Sequence[RetrainStatus] = (),
) -> list[Problem]:
    """Return the critical problems first. `unpublished` has each model's last retrain, if it was rejected or failed.

    `mismatched_labels` has the label in service and the configured one, for each model where they differ.
    `schedule_problems` has the cause for each model whose schedule cannot proceed.
    `late_retrains` are delayed or past their deadline, and are neither `status.retrain` nor `yielded`.
    """
    problems = list(_check_replicas(status))
    for retrain in (status.retrain, yielded, *late_retrains):
        problems += _check_retrain(retrain)
    for model in status.models:
        if model.name in unpublished:
            problems += _check_last_retrain(model, *unpublished[model.name])
        if model.schedule.pause_cause:
            problems.append(_describe_refused_schedule(model.name, model.schedule.pause_cause))
        elif model.name in mismatched_labels and model.schedule.settings.enabled:
            problems.append(_describe_blocked_schedule(model.name, *mismatched_labels[model.name]))
        elif model.name in schedule_problems and model.schedule.settings.enabled:
            problems.append(_describe_stalled_schedule(model.name, schedule_problems[model.name]))
        problems += [*_check_published_model(model), *_check_omitted_sites(model, status.suspended_sites)]
    problems += [*_check_sites(status), *_check_workers(status)]
    return sorted(problems, key=lambda problem: problem.severity is not Severity.CRITICAL)


def list_feature_problems(state: ClusterState) -> list[Problem]:
    """Return a warning for each model in service that lacks a feature of its predecessor because that is reserved."""
    problems = []
    for name, model in state.models.items():
        if not (model.publication and (retrain := state.retrains.get(model.publication.retrain_id))):
            continue
        attempts = (item for item in (retrain.attempt, retrain.result) if item and item.reserved_features)
        if attempt := next((item for item in attempts if is_in_service(state, retrain, item)), None):
            cause, remedy = describe_reserved_features(attempt.reserved_features)
            problem = Problem(
                severity=Severity.WARNING,
                message=f"Version {model.publication.version}{_qualify_model(name)} is in service, and lacks features.",
                cause=cause,
                actions=[Action(f"If a label was mistyped, retrain; {remedy}.")],
                model=name,
                retrain_id=retrain.id,
            )
            problems.append(problem)
    return problems


def describe_lost_coefficients(model_name: str, version: int) -> Problem:
    return Problem(
        severity=Severity.CRITICAL,
        message=f"Version {version}{_qualify_model(model_name)} is in service, but cannot be served.",
        cause="no reachable replica has an intact copy of its coefficient file",
        actions=[Action("Start any replica that has stopped. If none has the file, retrain or revert the model.")],
        model=model_name,
    )


def _check_replicas(status: ClusterStatus) -> Iterator[Problem]:
    unready = [replica for replica in status.replicas if not replica.is_ready]
    spare_count = (len(status.replicas) - 1) // 2 - len(unready)
    if unready:
        effect = f"The cluster can lose {spare_count or 'no'} more."
        if spare_count < 0:
            effect = f"{status.replica} reaches no ready majority, which every read and every retrain needs."
        yield Problem(
            severity=Severity.WARNING if spare_count > 0 else Severity.CRITICAL,
            message=f"{len(status.replicas) - len(unready)} of {len(status.replicas)} replicas are ready. {effect}",
            cause="; ".join(f"{replica.name}: {replica.reason}" for replica in unready),
            actions=[Action("Start any replica that has stopped; it catches up by itself.")],
        )
    if status.is_ready and status.leader is None:
        yield Problem(
            severity=Severity.CRITICAL,
            message="No replica leads, so no retrain can run.",
            actions=[Action("If this outlasts an election, read the replicas' logs.")],
        )


def _check_retrain(retrain: RetrainStatus | None) -> Iterator[Problem]:
    if retrain is None or retrain.finished_at is not None:
        return
    if retrain.state is RetrainState.DELAYED:
        condition = "is stuck"
    elif retrain.age_seconds > retrain.deadline_seconds:
        condition = "has passed its deadline"
    else:
        return
    activities = retrain.progress.workers if retrain.progress else []
    names = sorted(item.worker for item in activities if item.state not in (WorkerState.ANSWERED, WorkerState.IDLE))
    actions = [Action(f"Check the workers that have not answered: {list_names(names)}.")] if names else []
    actions.append(
        Action("It continues once the cause is gone. To end it:", _join_command("retrain", "--cancel", retrain.id))
    )
    yield Problem(
        severity=Severity.CRITICAL,
        message=f"The retrain of {retrain.snapshot}{_qualify_model(retrain.model)} {condition}.",
        cause=retrain.reason,
        actions=actions,
        model=retrain.model,
        retrain_id=retrain.id,
    )


def _describe_blocked_schedule(model_name: str, label: str, configured_label: str) -> Problem:
    cause, remedy = describe_label_mismatch(model_name, label, configured_label)
    return Problem(
        severity=Severity.CRITICAL,
        message=f"The schedule{_qualify_model(model_name)} submits no retrain.",
        cause=cause,
        actions=[Action(f"Either {remedy}.")],
        model=model_name,
    )


def _describe_refused_schedule(model_name: str, cause: str) -> Problem:
    return Problem(
        severity=Severity.CRITICAL,
        message=f"The schedule{_qualify_model(model_name)} was paused by an upgrade.",
        cause=cause,
        actions=[Action("Then resume it:", _join_command("model", "resume", model_name))],
        model=model_name,
    )


def _describe_stalled_schedule(model_name: str, cause: str) -> Problem:
    return Problem(
        severity=Severity.WARNING,
        message=f"The schedule{_qualify_model(model_name)} cannot proceed.",
        cause=cause,
        actions=[Action("It continues once the cause is gone.")],
        model=model_name,
    )


def _get_inherited_settings(config: DeploymentConfig, request: TrainingRequest) -> TrainingSettings:
    """Return the value of each setting if a command omits its option. Some depend on the label that it gives."""
    configured = config.get_training(request.model)
    if "label" not in request.option_names:
        return configured
    return replace(config.get_training(request.model, {"label": request.settings.label}), label=configured.label)


def describe_resubmission(config: DeploymentConfig, model: ModelRecord, retrain: Retrain) -> Action:
    """Return how to submit `retrain` again. There is no command unless it reproduces every option of the request."""
    request, repetition = retrain.request, Action("repeat the original request, with all its options.")
    if request.declared_content or request.initial_model:
        return repetition
    configured, name = _get_inherited_settings(config, request), request.snapshot.name
    arguments = [] if request.model == DEFAULT_MODEL else ["--model", request.model]
    for key in request.option_names:
        if (value := getattr(request.settings, key)) != getattr(configured, key):
            if (option := _format_option(key, value)) is None or not option.isprintable():
                return repetition
            arguments.append(option)
    time, patterns = request.snapshot.time, [s.snapshot_pattern for s in list_schedules(config, model, request.model)]
    declared_time = time.value if time and time != parse_snapshot(request.pattern, name).time else None
    if resolve_snapshot(model, name, patterns, None, declared_time) != (request.snapshot, request.pattern):
        if not request.pattern:
            return repetition
        arguments.append(f"--snapshot-pattern={request.pattern}")
    if declared_time is not None:
        arguments.append(f"--logical-time={declared_time}")
    arguments += ["--allow-older"] * retrain.allows_older + ["--allow-label-change"] * retrain.allows_label_change
    arguments += ["--"] * name.startswith("-")
    return Action("submit it again:", _join_command("retrain", *arguments, name))


def _format_option(name: str, value: object) -> str | None:
    """Return None if only the HTTP API can give the setting `name` this value."""
    option = name.replace("_", "-")
    if name == "warm_start":
        return None if value else "--cold-start"
    if isinstance(value, bool):
        return f"--{option}" if value else f"--no-{option}"
    if name == "delimiter" and value == "\t":
        value = r"\t"
    if isinstance(value, tuple):
        value = ",".join(value) if value and not any("," in item for item in value) else None
    return None if value is None or value is UNSET else f"--{option}={value}"


def _check_last_retrain(model: ModelStatus, retrain: Retrain, resubmission: Action) -> Iterator[Problem]:
    attempt = retrain.attempt
    if attempt.interruption is Interruption.SUPERSEDED:
        return
    event, cause = "failed", attempt.reason
    actions = [Action(f"Remove the cause, and {resubmission.text}", resubmission.command)]
    if attempt.state is RetrainState.REJECTED and attempt.gate is not None:
        event, (cause, *others) = "was rejected by the release gate", attempt.gate.violations
        cause += f" ({1 + len(others)} checks failed)" * bool(others)
        actions = [
            Action(f"If the data is wrong, repair it and {resubmission.text}", resubmission.command),
            Action("If the change is real, publish the model:", _join_command("model", "override", retrain.id)),
        ]
        if attempt is retrain.result:  # A cancelled attempt has replaced it, and an override needs the current one.
            del actions[1]
        if attempt.shard_errors:
            cause += f"; it lacked {list_names(list(attempt.shard_errors))}"
            actions[0] = Action(f"Once the missing data has returned, {resubmission.text}", resubmission.command)
    effect = "No model is in service."
    if model.published is not None:
        effect = f"Version {model.published.version} of {model.published.snapshot} stays in service."
    yield Problem(
        severity=Severity.CRITICAL,
        message=f"The retrain of {retrain.request.snapshot.name}{_qualify_model(model.name)} {event}. {effect}",
        cause=cause,
        actions=actions,
        model=model.name,
        retrain_id=retrain.id,
    )


def _check_published_model(model: ModelStatus) -> Iterator[Problem]:
    if (published := model.published) is None:
        return
    subject, schedule = f"Version {published.version}{_qualify_model(model.name)}", model.schedule.settings
    if model.is_stale:
        interval = "last interval" if is_plain_pause(schedule) else f"interval of {schedule.interval_seconds:g} s"
        action = Action("Check that new snapshots arrive complete, and that their retrains are submitted.")
        if model.schedule.is_paused:
            action = Action("Its schedule is paused. To resume it:", _join_command("model", "resume", model.name))
        elif not schedule.enabled:
            action = Action(f"Its schedule is paused or disabled, so only requests retrain it. {action.text}")
        yield Problem(
            severity=Severity.CRITICAL if schedule.enabled else Severity.WARNING,
            message=f"{subject} of {published.snapshot} is in service, and is stale.",
            cause=f"it is older than the schedule's {interval} plus the deadline",
            actions=[action],
            model=model.name,
        )
    if published.coverage < 1:
        percent = int(published.coverage * 1000) / 10
        yield Problem(
            severity=Severity.WARNING,
            message=f"{subject} is in service, and covers only {percent}% of {published.snapshot}.",
            actions=[
                Action("To see what is missing:", _join_command("retrain", "--id", published.retrain_id, "--json"))
            ],
            model=model.name,
            retrain_id=published.retrain_id,
        )


def _check_omitted_sites(model: ModelStatus, suspended_sites: Sequence[str]) -> Iterator[Problem]:
    if (published := model.published) is None or not published.suspended_sites:
        return
    is_resumed = set(published.suspended_sites).isdisjoint(suspended_sites)
    remedy = "the next retrain includes those rows. To replace the model sooner, repeat this retrain's request."
    yield Problem(
        severity=Severity.WARNING,
        message=f"Version {published.version}{_qualify_model(model.name)} is in service, and lacks the rows of "
        f"{list_names(published.suspended_sites)}.",
        cause="it was trained during a site's suspension, and its coverage is a share of the other sites' rows",
        actions=[
            Action(f"The suspension has ended, so {remedy}" if is_resumed else f"Once the suspension ends, {remedy}")
        ],
        model=model.name,
        retrain_id=published.retrain_id,
    )


def _check_sites(status: ClusterStatus) -> Iterator[Problem]:
    workers = [*status.workers, *status.disconnected_workers]
    for name in status.suspended_sites:
        action = Action("Once its workers and files are back:", _join_command("site", "resume", name))
        message = f"Site {name} is suspended, so no model is trained on its rows."
        yield Problem(severity=Severity.WARNING, message=message, actions=[action])
    for site in (site for site in status.sites if site.site not in status.suspended_sites):
        responsive_count, expected_count = (
            site.worker_count - site.unresponsive_worker_count,
            site.expected_worker_count,
        )
        if expected_count == 0:
            message = f"Site {site.site} is configured, but has no worker."
            yield Problem(severity=Severity.WARNING, message=message, actions=[Action("Start its workers.")])
        if responsive_count == expected_count:
            continue
        names = {
            state: [worker.worker for worker in workers if worker.site == site.site and worker.state is state]
            for state in (ConnectionState.UNRESPONSIVE, ConnectionState.DISCONNECTED)
        }
        action = Action("Restart them.")
        if names[ConnectionState.DISCONNECTED]:
            action = Action("Restart them, or if they were removed:", _join_command("forget", f"--site={site.site}"))
        condition = "degraded" if responsive_count else "down"
        yield Problem(
            severity=Severity.WARNING if responsive_count else Severity.CRITICAL,
            message=f"Site {site.site} is {condition}: {responsive_count} of {expected_count} workers respond.",
            cause="; ".join(f"{state}: {list_names(items)}" for state, items in names.items() if items),
            actions=[action],
        )


def _check_workers(status: ClusterStatus) -> Iterator[Problem]:
    if errors := {worker.worker: worker.error for worker in status.workers if worker.error}:
        yield Problem(
            severity=Severity.WARNING,
            message=f"{len(errors)} of {len(status.workers)} connected workers failed in the latest retrain.",
            cause=next(iter(errors.values())),
            actions=[Action(f"Read the logs of {list_names(list(errors))}, and remove the cause.")],
        )


def _join_command(*arguments: str) -> str:
    return shlex.join(["detnewton", *arguments])


def _qualify_model(model_name: str) -> str:
    return "" if model_name == DEFAULT_MODEL else f" for model {model_name}"
