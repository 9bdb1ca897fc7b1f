"""The drivers of the retrains that run at once: gives each a slot, and routes the workers' events to them."""

import itertools
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from functools import partial

from detnewton.formats.settings import TimingSettings
from detnewton.nodes.coordinator.retrains.admission import MemoryAdmission
from detnewton.nodes.coordinator.retrains.driver import MachineDriver
from detnewton.nodes.transport.hub import Hub
from detnewton.training.retrain.messages import (
    RejectionReason,
    Submission,
    TransferStatus,
    WorkerIdentity,
    get_retrain_id,
)
from detnewton.training.scheduler.memory_limits import MemoryLimits
from detnewton.training.scheduler.messages import FingerprintReport, Inventory, WorkerProgress
from detnewton.training.scheduler.placement import Placement
from detnewton.training.scheduler.planning import Planner


class Drivers:
    def __init__(
        self,
        hub: Hub,
        timing: TimingSettings,
        count_rejection: Callable[[RejectionReason], None],
        count_root_bytes: Callable[[int], None] | None = None,
    ) -> None:
        self._create_driver = partial(
            MachineDriver, hub, timing=timing, count_rejection=count_rejection, count_root_bytes=count_root_bytes
        )
        self._drivers: dict[str, MachineDriver] = {}
        """By slot."""
        self._sequence_numbers: dict[str, dict[tuple[str, type], int]] = {}
        """By slot, then by connected worker and message type: the highest `sequence_number` that has arrived."""
        hub.on_transfer = self._record_transfer
        hub.on_transfer_status = self._deliver_transfer_status
        self.reset()

    def reset(self) -> None:
        """Forget what the last term has learned."""
        self._memory_limits, self._placement = MemoryLimits(), Placement()
        self._planners: dict[str, Planner] = {}
        self.admission = MemoryAdmission()

    @contextmanager
    def open_driver(self, model: str, priority: int = 0) -> Iterator[MachineDriver]:
        slot = next(name for index in itertools.count() if (name := f"{model}/{index}") not in self._drivers)
        planner = self._planners.setdefault(slot, Planner(slot, self._memory_limits, self._placement))
        self._drivers[slot] = self._create_driver(planner, priority=priority)
        self._sequence_numbers[slot] = {}
        try:
            yield self._drivers[slot]
        finally:
            del self._sequence_numbers[slot]
            self._drivers.pop(slot).close()

    def connect_worker(self, identity: WorkerIdentity) -> None:
        for driver in self._drivers.values():
            driver.connect_worker(identity)

    def disconnect_worker(self, identity: WorkerIdentity) -> None:
        self.admission.remove_worker(identity.name)
        if identity.shard is None and self._planners:
            self._memory_limits.record_departure(identity.name)
        for numbers, message_type in itertools.product(self._sequence_numbers.values(), (Inventory, FingerprintReport)):
            numbers.pop((identity.name, message_type), None)
        for driver in self._drivers.values():
            driver.add_event(lambda members, _: members.disconnect_worker(identity.name))

    def _record_transfer(self, names: list[str]) -> None:
        for driver in self._drivers.values():
            driver.add_event(lambda members, now: members.record_blocked_workers(names, now))

    def _deliver_transfer_status(self, status: TransferStatus) -> None:
        for driver in self._drivers.values():
            if driver.machine and driver.machine.assignment.retrain_id == status.tag.retrain_id:
                driver.add_event(lambda members, now: members.handle_transfer_status(status, now))

    def deliver_message(self, message: Inventory | FingerprintReport | WorkerProgress | Submission) -> bool:
        """Return False if its retrain is not running."""
        retrain_id, is_delivered = get_retrain_id(message), False
        for slot, driver in self._drivers.items():
            if driver.machine and driver.machine.assignment.retrain_id == retrain_id:
                is_delivered = True
                if not isinstance(message, Inventory | FingerprintReport) or self._admit_in_order(slot, message):
                    driver.add_event(lambda members, now: members.handle_message(message, now))
        if is_delivered and isinstance(message, WorkerProgress):
            self.admission.record_limit(message.worker, retrain_id, message.max_retrain_count)
        return is_delivered

    def _admit_in_order(self, slot: str, message: Inventory | FingerprintReport) -> bool:
        """Return False if a later message of its worker and type has arrived over another path."""
        numbers, key = self._sequence_numbers[slot], (message.worker, type(message))
        numbers[key] = max(numbers.get(key, 0), message.sequence_number)
        return message.sequence_number in (0, numbers[key])
