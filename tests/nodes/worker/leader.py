"""Drives one worker through its uplink's interface, with no network and no state machine."""

import itertools

import numpy as np
import pyarrow.parquet as pq
from msgspec.structs import replace
from numpy.testing import assert_allclose

from detnewton.formats.codec import decode_value, encode_value
from detnewton.formats.reports import RoundKind
from detnewton.formats.settings import DataSettings
from detnewton.formats.splits import FileEntry, Split
from detnewton.optimizer.task import RoundTask, Term
from detnewton.training.retrain.messages import (
    Acknowledgement,
    Assignment,
    Columns,
    Rejection,
    RoundRequest,
    RoundTag,
    Submission,
    WorkerMessage,
)
from detnewton.training.scheduler.messages import (
    Allocation,
    FingerprintReport,
    Inventory,
    Task,
    TaskRole,
    WorkerProgress,
    compute_split_key,
)
from testing.waiting import wait_until_async


class ScriptedLeader:
    def __init__(self, worker):
        self.worker = worker
        self.messages = []
        self._numbers = itertools.count(1)
        worker.uplink.send_message = self._receive_message
        self.is_acknowledging = True
        self.repeats = []
        self._file_inventories = {}

    def _receive_message(self, message, is_repeat=False):
        (self.repeats if is_repeat else self.messages).append(decode_value(encode_value(message), WorkerMessage))
        if isinstance(message, Submission) and self.is_acknowledging:
            number = message.contributions[0].part_number
            self.worker.handle_acknowledgement(Acknowledgement(worker="worker", tag=message.tag, part_number=number))

    def get_messages(self, message_type):
        return [message for message in self.messages if isinstance(message, message_type)]

    def collect_failures(self):
        return {index: item for report in self.get_messages(WorkerProgress) for index, item in report.failures.items()}

    def get_completed_share(self):
        """Return the share of the allocated bytes that the last report declares as evaluated."""
        reports, byte_count = self.get_messages(WorkerProgress), sum(task.split.byte_count for task in self.tasks)
        return reports[-1].completed_byte_count / byte_count if reports else 0.0

    async def wait_for_splits(self, count):
        """Wait until `count` of the allocated splits, which have about one size, are evaluated."""
        await wait_until_async(lambda: round(self.get_completed_share() * len(self.tasks)) == count)

    async def assign_window(self, *snapshots, **fields):
        """Return the inventory."""
        number = next(self._numbers)
        defaults = {
            "retrain_id": f"retrain-{number}",
            "epoch": 1,
            "data_settings": DataSettings(),
            "needs_feature_names": True,
        }
        self.assignment = Assignment(snapshots=list(snapshots), number=number, **defaults | fields)
        self.messages.clear()
        self.tasks, self.request = [], None
        self.worker.handle_assignment(self.assignment, self.assignment.slot)
        inventory = (await wait_until_async(lambda: self.get_messages(Inventory)))[0]
        previous = self._file_inventories.get(
            self.assignment.slot, {}
        )  # The leader keeps only a slot's last inventory.
        file_inventories = [previous[item] if isinstance(item, str) else item for item in inventory.file_inventories]
        self._file_inventories[self.assignment.slot] = {
            file_inventory.digest: file_inventory for file_inventory in file_inventories
        }
        self.inventory = replace(inventory, file_inventories=file_inventories)
        self.feature_names = sorted(self.inventory.feature_names or ())
        return self.inventory

    def allocate_files(self, indexes=None, **options):
        """Allocate whole files, by their index in the inventory."""
        files = [
            (age, file)
            for age, file_inventory in enumerate(self.inventory.file_inventories)
            for file in unpack_files(file_inventory)
        ]
        splits = {index: Split(files[index][1]) for index in (range(len(files)) if indexes is None else indexes)}
        self.allocate_splits(splits, ages=[age for age, _ in files], **options)

    def allocate_splits(self, splits, ages=None, roles=None, retried_splits=(), fingerprint_digest=0):
        """A split keeps its attempt unless it is in `retried_splits`. `ages` and `roles` are by split index."""
        number = next(self._numbers)
        attempts = {task.index: task.attempt for task in self.tasks if task.index not in retried_splits}
        self.tasks = []
        for index, split in splits.items():
            age, role = ages[index] if ages else 0, (roles or {}).get(index, TaskRole.PRIMARY)
            key = compute_split_key(self.assignment.snapshots[age], split)
            self.tasks.append(Task(index, attempts.get(index, number), role, age, key, split, fingerprint_digest))
        digest = self.request.tag.request_digest if self.request else ""
        self.worker.handle_allocation(
            Allocation(
                worker="worker",
                number=number,
                layout_id="layout",
                request_digest=digest,
                tasks=self.tasks,
                slot=self.assignment.slot,
            )
        )

    def send_request(self, task=None, **column_fields):
        """Ask for the sums at a new point, or with an empty `task` for the profiles."""
        number = next(self._numbers)
        self.point = np.random.default_rng(number).normal(size=len(self.feature_names) + 1) / 4
        self.request = RoundRequest(
            tag=RoundTag(self.assignment.retrain_id, number, self.assignment.epoch, f"digest-{number}"),
            dimension=len(self.point),
            reference_digest=None,
            task=encode_value(RoundTask(kind=RoundKind.GRADIENT, candidates=[self.point])) if task is None else task,
            layout_id="layout",
            columns=encode_value(Columns(tuple(self.feature_names), **column_fields)),
        )
        self.worker.handle_request(self.request, None, self.assignment.slot)

    def get_answers(self):
        return [message for message in self.get_messages(Submission) if message.tag == self.request.tag]

    def list_answered_splits(self):
        return sorted(index for answer in self.get_answers() for index in answer.parts[0].splits)

    def reject_answer(self, answer, reason):
        self.messages.remove(answer)
        number = answer.contributions[0].part_number
        self.worker.handle_rejection(Rejection(reason=reason, worker="worker", tag=answer.tag, part_number=number))

    async def check_answer(self, paths, decays=None, part_count=1):
        """Wait for the parts, and check that they cover each row of `paths` once, under the newest allocation."""
        await wait_until_async(lambda: len(self.get_answers()) >= part_count)
        parts, expected = [answer.contributions[0] for answer in self.get_answers()], np.zeros(2)
        for path, decay in zip(paths, decays or [1] * len(paths), strict=True):
            table = pq.read_table(path).to_pandas()
            features = table.reindex(columns=self.feature_names, fill_value=0).to_numpy(np.float64)
            margins = features @ self.point[:-1] + self.point[-1]
            expected += decay * np.array([len(table), (np.logaddexp(0, margins) - table["label"] * margins).sum()])
        assert sorted(part.is_supplement for part in parts) == [False] + [True] * (part_count - 1)
        assert self.list_answered_splits() == sorted(task.index for task in self.tasks if task.role != TaskRole.COVERED)
        assert_allclose(sum(part.terms[[Term.WEIGHT, Term.LOSS]] for part in parts), expected, rtol=1e-11)
        summaries = {index for message in self.get_messages(Submission) for index in message.parts[0].summaries}
        assert summaries >= set(self.list_answered_splits())

    async def run_round(self, paths, decays=None):
        self.send_request()
        await self.check_answer(paths, decays)


def get_last_report(leader):
    reports = leader.get_messages(FingerprintReport)
    return reports[-1].snapshots["hour"] if reports else None


def unpack_files(file_inventory):
    """Return the inventory's files as their source lists them, or None if the worker reads the root."""
    if file_inventory.reads_root:
        return None
    columns = file_inventory.list_shards(), file_inventory.list_paths(), file_inventory.get_byte_counts().tolist()
    versions = (item.rpartition(":") for item in file_inventory.list_versions())
    return [
        FileEntry(0, shard, path, byte_count, path.endswith(".parquet"), version, change_time_ns=int(change_time))
        for shard, path, byte_count, (version, _, change_time) in zip(*columns, versions, strict=True)
    ]
