"""A retrain knows of a connected worker of release 0.5.0 before that worker's inventory arrives."""

from unittest.mock import Mock

import pytest

from detnewton.formats.catalog import Window
from detnewton.formats.settings import TimingSettings, TrainingSettings
from detnewton.nodes.coordinator.retrains.drivers import Drivers
from detnewton.nodes.transport.frames import WorkerJoined
from detnewton.nodes.transport.registry import Registry
from detnewton.training.retrain.machine import RetrainStart
from detnewton.training.retrain.messages import WorkerIdentity


@pytest.mark.parametrize(("ages", "expected"), [([1.0, 1.0], True), ([1.0, None], False)])
@pytest.mark.parametrize("names", ["ab", "aa"], ids=["two workers", "standby relay"])
async def test_id_types_need_the_join_of_every_worker_to_be_of_this_release(names, ages, expected):
    registry = Registry(Mock(), Mock(), Mock())
    for index, (name, age_seconds) in enumerate(zip(names, ages, strict=True)):
        join = WorkerJoined("token", name, "site", "process", is_standby=name in names[:index], age_seconds=age_seconds)
        assert registry.add_worker(Mock(), WorkerIdentity(name, "site"), join)
    drivers = Drivers(Mock(get_workers=registry.get_workers), TimingSettings(), Mock())
    start = RetrainStart(retrain_id="id", spec=Mock(settings=TrainingSettings()), window=Window(catalogs=[]), epoch=1)
    machine_type = Mock(side_effect=InterruptedError)
    with drivers.open_driver("default", 0) as driver, pytest.raises(InterruptedError):
        await driver.run(machine_type, start, Mock(take_restored_snapshots=list))
    assert machine_type.call_args.args[0].window.supports_id_types == expected
