"""Drives one worker through its uplink's interface, with no network and no state machine."""

import itertools

import numpy as np
import pyarrow.parquet as pq
from numpy.testing import assert_allclose

from detnewton.formats.codec import decode_value, encode_value
from detnewton.formats.reports import RoundKind
from detnewton.formats.settings import DataSettings
from detnewton.formats.splits import Split
from detnewton.optimizer.task import RoundTask, Term
from detnewton.retrain.messages import Assignment, RoundRequest, RoundTag, Submission, WorkerMessage
from detnewton.scheduler.messages import Allocation, Inventory, WorkerProgress
from tests.support.waiting import wait_until_async


class ScriptedLeader:
    def __init__(self, worker):
        self.worker = worker
        self.messages = []
        self._numbers = itertools.count(1)
        worker.uplink.send_message = lambda message: self.messages.append(
            decode_value(encode_value(message), WorkerMessage)
        )

    def get_messages(self, message_type):
        return [message for message in self.messages if isinstance(message, message_type)]

    def collect_reports(self, field):
        return {key: value for m in self.get_messages(WorkerProgress) for key, value in getattr(m, field).items()}

    async def assign_window(self, *snapshots, **fields):
        """Return the inventory."""
        defaults = {"retrain_id": f"retrain-{next(self._numbers)}", "epoch": 1, "data_settings": DataSettings()}
        self.assignment = Assignment(snapshots=list(snapshots), **defaults | fields)
        self.messages.clear()
        self.worker.handle_assignment(self.assignment)
        self.inventory = (await wait_until_async(lambda: self.get_messages(Inventory)))[0]
        return self.inventory

    def allocate_files(self, indexes=None):
        """Allocate whole files, by their index in the inventory."""
        files = dict(enumerate(self.inventory.files))
        return self.allocate_splits({index: Split(files[index]) for index in (files if indexes is None else indexes)})

    def allocate_splits(self, splits):
        self.allocation = Allocation(
            retrain_id=self.assignment.retrain_id,
            epoch=self.assignment.epoch,
            worker="worker",
            number=next(self._numbers),
            feature_names=sorted(self.inventory.feature_names),
            splits=splits,
        )
        self.worker.handle_allocation(self.allocation)
        return self.allocation.number

    def send_request(self):
        """Ask for the sums at a new point."""
        number = next(self._numbers)
        self.point = np.random.default_rng(number).normal(size=len(self.inventory.feature_names) + 1) / 4
        task = encode_value(RoundTask(kind=RoundKind.GRADIENT, candidates=[self.point]))
        tag = RoundTag(self.assignment.retrain_id, number, self.assignment.epoch, f"digest-{number}")
        self.request = RoundRequest(tag=tag, dimension=len(self.point), reference_digest=None, task=task)
        self.worker.handle_request(self.request, None)

    def get_answers(self):
        return [m.contributions[0] for m in self.get_messages(Submission) if m.tag == self.request.tag]

    async def check_answer(self, paths, decays=None, answer_count=1):
        """Wait for the answer, and check that it covers each row of `paths` once, under the newest allocation."""
        await wait_until_async(lambda: len(self.get_answers()) >= answer_count)
        answers, expected = self.get_answers(), np.zeros(2)
        for path, decay in zip(paths, decays or [1] * len(paths), strict=True):
            table = pq.read_table(path).to_pandas()
            features = table.reindex(columns=self.allocation.feature_names, fill_value=0).to_numpy(np.float64)
            margins = features @ self.point[:-1] + self.point[-1]
            expected += decay * np.array([len(table), (np.logaddexp(0, margins) - table["label"] * margins).sum()])
        assert (len(answers), answers[-1].part_number) == (answer_count, self.allocation.number)
        assert_allclose(answers[-1].terms[[Term.WEIGHT, Term.LOSS]], expected, rtol=1e-11)
        assert self.allocation.splits.keys() <= self.collect_reports("loaded").keys()

    async def run_round(self, paths, decays=None):
        self.send_request()
        await self.check_answer(paths, decays)
