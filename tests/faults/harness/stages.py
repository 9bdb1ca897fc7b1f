"""Breakpoints at the stages of a commit or a recovery. A replica stops itself with SIGSTOP at its armed stage."""

import asyncio
import enum
import signal

from detnewton.nodes.coordinator.retrains.runner import RetrainRunner
from detnewton.nodes.transport.hub import Hub
from detnewton.storage.consensus.recovery.runner import MemberRunner
from detnewton.storage.consensus.recovery.supervisor import MemberSupervisor
from detnewton.storage.log import appender
from detnewton.storage.log.version_log import VersionLog
from detnewton.training.retrain.inventories import InventoryWait
from detnewton.training.scheduler.messages import TaskRole

_IN_FLIGHT_SECONDS = 0.001


class Stage(enum.IntEnum):
    REQUEST_SENT = enum.auto()
    ROUND_CLOSED = enum.auto()
    STEP_COMPUTED = enum.auto()
    BLOBS_IN_FLIGHT = enum.auto()
    BLOBS_STORED = enum.auto()
    TRANSACTION_IN_FLIGHT = enum.auto()
    TRANSACTION_APPLIED = enum.auto()
    COMMIT_CONFIRMED = enum.auto()


class SpeculationStage(enum.IntEnum):
    """The stages of the start of a speculative task in a pool."""

    SPECULATIVE_TASK_DECIDED = len(Stage) + 1
    SPECULATIVE_TASK_SENT = enum.auto()


class RecoveryStage(enum.IntEnum):
    """The stages of a replica's return. Those of an admission and a promotion need a running quorum."""

    ARCHIVE_IN_REPAIR = len(Stage) + len(SpeculationStage) + 1
    ARCHIVE_REPAIRED = enum.auto()
    ADMISSION_IN_FLIGHT = enum.auto()
    START_DECIDED = enum.auto()
    MEMBER_STARTED = enum.auto()
    LEARNER_SERVING = enum.auto()
    LEARNER_PROMOTED = enum.auto()
    QUORUM_REACHED = enum.auto()
    DATABASE_VERIFIED = enum.auto()


class ShieldedTransaction(enum.IntEnum):
    """The state of a commit transaction that reaches etcd even if its sender has learned that it no longer leads."""

    NONE = 0
    ARMED = enum.auto()
    ANSWERED = enum.auto()


def is_version_upload(*_arguments, uses_reserve):
    return not uses_reserve


def is_version_transaction(_appender, _fence, head, new_head, _subject):
    return new_head.version > head.version


def install_transaction_shield(control):
    """A stale leader cancels its commit. Whether the request has been sent by then is otherwise a race."""
    transact = appender.Appender._transact_with_retries

    async def transact_and_report(*arguments):
        is_applied = await transact(*arguments)
        control.shielded_transaction = ShieldedTransaction.ANSWERED
        return is_applied

    async def transact_with_shield(*arguments):
        if control.shielded_transaction == ShieldedTransaction.ARMED and is_version_transaction(*arguments):
            return await asyncio.shield(transact_and_report(*arguments))
        return await transact(*arguments)

    appender.Appender._transact_with_retries = transact_with_shield


def install_inventory_barrier(control):
    """With `control.awaits_every_inventory`, the leader plans only once every connected worker has sent one."""
    is_over = InventoryWait.is_over

    def is_over_after_barrier(wait, *arguments):
        is_blocked = control.awaits_every_inventory and any(worker.is_connected for worker in wait._awaited_workers)
        return not is_blocked and is_over(wait, *arguments)

    InventoryWait.is_over = is_over_after_barrier


def install_breakpoints(control):
    def stop_at(stage):
        if control.armed_stage == stage:
            control.armed_stage = 0
            signal.raise_signal(signal.SIGSTOP)

    def stop_soon(stage):
        if control.armed_stage == stage:
            asyncio.get_running_loop().call_later(_IN_FLIGHT_SECONDS, stop_at, stage)

    def wrap_coroutine(owner, name, *, before=None, during=None, after=None, condition=None):
        original = getattr(owner, name)

        async def run_with_breakpoints(*arguments, **keywords):
            if condition and not condition(*arguments, **keywords):
                return await original(*arguments, **keywords)
            stop_at(before)
            stop_soon(during)
            result = await original(*arguments, **keywords)
            stop_at(after)
            return result

        setattr(owner, name, run_with_breakpoints)

    set_request, send_allocation = Hub.set_request, Hub.send_allocation

    def send_allocation_with_breakpoints(hub, allocation):
        if any(task.role is TaskRole.SPECULATIVE for task in allocation.tasks):
            stop_at(SpeculationStage.SPECULATIVE_TASK_DECIDED)
            stop_soon(SpeculationStage.SPECULATIVE_TASK_SENT)
        send_allocation(hub, allocation)

    def set_request_with_breakpoint(hub, request, *arguments):
        set_request(hub, request, *arguments)
        if request is not None:
            stop_soon(Stage.REQUEST_SENT)

    Hub.set_request, Hub.send_allocation = set_request_with_breakpoint, send_allocation_with_breakpoints
    wrap_coroutine(RetrainRunner, "_commit_round", before=Stage.ROUND_CLOSED, after=Stage.COMMIT_CONFIRMED)
    wrap_coroutine(VersionLog, "append_commit", before=Stage.STEP_COMPUTED)
    wrap_coroutine(
        appender, "replicate_blobs", during=Stage.BLOBS_IN_FLIGHT, after=Stage.BLOBS_STORED, condition=is_version_upload
    )
    wrap_coroutine(
        appender.Appender,
        "_transact_with_retries",
        during=Stage.TRANSACTION_IN_FLIGHT,
        after=Stage.TRANSACTION_APPLIED,
        condition=is_version_transaction,
    )
    wrap_coroutine(
        MemberSupervisor,
        "_repair_other_data",
        during=RecoveryStage.ARCHIVE_IN_REPAIR,
        after=RecoveryStage.ARCHIVE_REPAIRED,
    )
    wrap_coroutine(MemberSupervisor, "_request_admission", during=RecoveryStage.ADMISSION_IN_FLIGHT)
    wrap_coroutine(MemberRunner, "run_member", before=RecoveryStage.START_DECIDED)
    wrap_coroutine(MemberRunner, "_start_and_monitor", before=RecoveryStage.MEMBER_STARTED)
    wrap_coroutine(MemberRunner, "_wait_until_serving", after=RecoveryStage.LEARNER_SERVING)
    wrap_coroutine(MemberRunner, "_request_promotion", after=RecoveryStage.LEARNER_PROMOTED)
    wrap_coroutine(
        MemberRunner, "_verify_database", before=RecoveryStage.QUORUM_REACHED, after=RecoveryStage.DATABASE_VERIFIED
    )
