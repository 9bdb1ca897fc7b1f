"""Several models and a candidate on the same snapshots, with different labels, features and row filters."""

import asyncio
import random

from tests.faults.harness.history import DEFAULT_MODEL
from tests.faults.harness.snapshots import CONVERSION_FILTER, COUNTRY_FILTER, ID_SETTINGS, get_hour

_FEATURES = [f"x{index}" for index in range(8)]
REQUESTS = {
    DEFAULT_MODEL: {"features": _FEATURES},
    "candidate": {"features": _FEATURES, "l2": 1e-3, "publish": False},
    "conversion": {"model": "conversion", "label": "converted", "features": _FEATURES[:5], "where": CONVERSION_FILTER},
    "europe": {"model": "europe", "features": _FEATURES[2:], "where": COUNTRY_FILTER},
}
"""The candidate has the rows and the columns of `default`, so their slots can use each other's splits."""
ID_REQUESTS = REQUESTS | {
    name: REQUESTS[name] | ID_SETTINGS | {"features": REQUESTS[name]["features"] + ID_SETTINGS["ids"]}
    for name in (DEFAULT_MODEL, "europe")
}
OTHER_MODELS = ["conversion", "europe"]
_MAX_DELAY_SECONDS = 0.2


async def retrain_concurrently(trial, requests, is_stopping):
    """Submit each new snapshot for all idle models, once at least two are idle. The others remain on older ones."""
    generator, running = random.Random(f"models/{trial.seed}"), {}
    async with asyncio.TaskGroup() as tasks:
        while not is_stopping():
            snapshot, idle_count = trial.cluster.snapshots.create_snapshot(), generator.randint(2, len(requests))
            for name in (name for name in requests if name not in running):
                retrain = _run_retrain(trial, requests[name], snapshot, generator.getrandbits(32))
                running[name] = tasks.create_task(retrain)
            while len(requests) - len(running) < idle_count:
                await asyncio.wait(running.values(), return_when=asyncio.FIRST_COMPLETED)
                running = {name: task for name, task in running.items() if not task.done()}


async def _run_retrain(trial, settings, snapshot, seed):
    """A retrain may start late, start cold, have a window, be cancelled, or be followed by a revert."""
    clients, generator = trial.clients, random.Random(seed)
    if generator.random() < 0.2:
        settings = settings | {"warm_start": False}
    if trial.cluster.has_pool and get_hour(snapshot) >= 2 and generator.random() < 0.2:
        settings = settings | {"window": 3, "half_life": 2.0}
    if generator.random() < 0.3:
        await asyncio.sleep(generator.uniform(0, _MAX_DELAY_SECONDS))
    retrain_id = await clients.submit_retrain(snapshot=snapshot, **settings)
    if generator.random() < 0.1:
        await asyncio.sleep(generator.uniform(0, _MAX_DELAY_SECONDS))
        await clients.cancel_retrain(retrain_id)
    status = await clients.wait_for_retrain(retrain_id)
    if status["state"] == "published" and generator.random() < 0.1:
        await clients.revert_model(status)
