"""A snapshot is not published while the workers' mounts lack the marker that the leader's mount shows."""

import asyncio
import contextlib
import shutil
import sys
import threading
from types import SimpleNamespace

import pytest

from detnewton import Client
from detnewton.cluster.ports import HOST, PortReservations
from detnewton.config.coordinator import SnapshotSettings
from detnewton.config.deployment import load_config
from detnewton.datasets.listing import DataLocation
from detnewton.formats.reports import RetrainState
from detnewton.formats.settings import RetrainSpec, TrainingSettings
from detnewton.nodes import marker_votes
from detnewton.nodes.coordinator.inputs import marker_check
from detnewton.nodes.coordinator.inputs.marker_check import MarkerCheck
from detnewton.nodes.coordinator.inputs.peer_markers import PeerMarkerCheck
from detnewton.nodes.coordinator.inputs.snapshots import IncompleteSnapshotError
from detnewton.nodes.coordinator.inputs.window import list_window
from detnewton.nodes.coordinator.process import open_replica
from detnewton.nodes.marker_votes import MarkerVoter
from detnewton.nodes.worker.inventory import Storage
from detnewton.nodes.worker.listing_requests import ListingResponder
from detnewton.readers.errors import DataUnavailableError
from detnewton.training.retrain.messages import WorkerIdentity
from testing.commands import run_command
from testing.deployment import run_node
from testing.known_issues import check_expectation, expect_known_issue
from testing.processes import run_process
from testing.rolling_deployment import reserve_port_pair
from testing.snapshot_files import write_hour
from testing.waiting import wait_until, wait_until_async
from tests.nodes.coordinator.idle_leader import submit_snapshot


class Pool:
    """Stands in for the hub. Each worker has its own copy of the leader's root as its mount."""

    def __init__(self, root, markers=("_SUCCESS",), sites=()):
        self.root, self.sites, self.workers, self.responders = root, sites, [], {}
        self.check, self.silent_names = MarkerCheck(self), set()
        self.peer_names = []
        self.check.peers = PeerMarkerCheck(lambda: self.peer_names, self.fetch_votes)
        for directory in (root / "leader" / site / f"hour-{hour}" for site in sites or [""] for hour in (1, 2)):
            directory.mkdir(parents=True)
            for name in (*(f"part-{index}.parquet" for index in range(4)), *markers):
                (directory / name).write_text("rows")

    def get_roots(self, name):
        site_roots = {site: str(self.root / name / site) for site in self.sites}
        return {"site_roots": site_roots} if site_roots else {"root": str(self.root / name)}

    def copy_root(self, name, absent_patterns):
        shutil.copytree(self.root / "leader", mount := self.root / name)
        for path in [path for pattern in absent_patterns for path in mount.glob(pattern)]:
            shutil.rmtree(path) if path.is_dir() else path.unlink()

    def add_peer(self, *absent_patterns):
        self.peer_names.append(name := f"peer-{len(self.peer_names)}")
        self.copy_root(name, absent_patterns)

    async def fetch_votes(self, name, request):
        location = DataLocation(**self.get_roots(name))
        return None if name in self.silent_names else await MarkerVoter().collect_votes(location, request)

    def add_worker(self, *absent_patterns, site="east", is_private=False):
        identity = WorkerIdentity(f"worker-{len(self.workers)}", site)
        self.copy_root(identity.name, absent_patterns)
        storage = Storage(DataLocation(**self.get_roots(identity.name)), identity, "_SUCCESS", is_private)
        self.responders[identity.name] = ListingResponder(storage, self.check.add_report)
        self.workers.append(SimpleNamespace(identity=identity))

    def get_workers(self):
        return self.workers

    def is_silent(self, name):
        return name in self.silent_names

    def send_listing_request(self, request):
        if responder := self.responders.get(request.worker):
            responder.set_request(request)

    async def check_markers(self, marker=""):
        spec = RetrainSpec(snapshot="hour-2", manifest=[], settings=TrainingSettings(window=2))
        listing = list_window(SnapshotSettings(**self.get_roots("leader")), spec, marker)
        async with asyncio.timeout(30):
            await self.check.check_markers(listing.location, listing.marker, listing.snapshots)


@pytest.fixture(autouse=True)
def long_timeouts(monkeypatch):
    monkeypatch.setattr(marker_check, "ANSWER_TIMEOUT_SECONDS", 60)
    monkeypatch.setattr(marker_check, "STRAGGLER_TIMEOUT_SECONDS", 60)
    monkeypatch.setattr(marker_votes, "MARKER_TIMEOUT_SECONDS", 60)


MARKER = "hour-2/_SUCCESS"


@pytest.mark.parametrize(
    "workers",
    [
        [[MARKER]],
        [["hour-1/_SUCCESS"]],
        [[MARKER, "hour-2/part-0.parquet"]],
        [[], [MARKER], [MARKER]],
        [["hour-2"], ["hour-2"], [MARKER]],
    ],
    ids=["newest", "older", "lost_file", "majority", "others_lack_the_snapshot"],
)
async def test_marker_that_most_readers_lack_is_refused(tmp_path, workers):
    pool = Pool(tmp_path)
    for patterns in workers:
        pool.add_worker(*patterns)
    with pytest.raises(IncompleteSnapshotError, match="has its _SUCCESS file on the leading replica, but not on"):
        await pool.check_markers()


@pytest.mark.parametrize(
    ("workers", "options"),
    [
        ([], {}),
        ([[], [MARKER]], {}),
        ([[], ["hour-2"], ["hour-2"]], {}),
        ([[MARKER, "hour-2/part-[01].parquet"]], {}),
        ([[MARKER]], {"is_private": True}),
    ],
    ids=["no_worker", "tie", "stale_workers", "partial_copy", "data_directory"],
)
async def test_stale_minority_and_copies_do_not_refuse_a_marker(tmp_path, workers, options):
    pool = Pool(tmp_path)
    for patterns in workers:
        pool.add_worker(*patterns, **options)
    assert await pool.check_markers() is None


async def test_workers_check_the_marker_of_the_request(tmp_path):
    pool = Pool(tmp_path, markers=("_SUCCESS", "_LABELS"))
    pool.add_worker("hour-2/_LABELS")
    await pool.check_markers()
    with pytest.raises(IncompleteSnapshotError, match="_LABELS"):
        await pool.check_markers("_LABELS")


async def test_each_site_decides_on_its_own_root(tmp_path):
    pool = Pool(tmp_path, sites=("east", "west"))
    pool.add_worker(f"west/{MARKER}")
    pool.add_worker(f"west/{MARKER}")
    await pool.check_markers()
    pool.add_worker(f"west/{MARKER}", site="west")
    with pytest.raises(IncompleteSnapshotError, match="'worker-2'"):
        await pool.check_markers()


async def test_objection_stands_while_its_workers_are_disconnected(tmp_path):
    pool = Pool(tmp_path)
    pool.add_worker(MARKER)
    workers = pool.workers
    for pool.workers in (workers, []):
        with pytest.raises(IncompleteSnapshotError):
            await pool.check_markers()
    pool.workers = workers
    (tmp_path / "worker-0" / MARKER).touch()
    await pool.check_markers()


async def test_objection_stands_while_its_worker_is_paused_and_ends_when_it_has_left(tmp_path):
    pool = Pool(tmp_path)
    pool.add_worker(MARKER)
    pool.add_worker(is_private=True)
    with pytest.raises(IncompleteSnapshotError):
        await pool.check_markers()
    pool.silent_names.add("worker-0")
    del pool.responders["worker-0"]
    with pytest.raises(IncompleteSnapshotError):
        await pool.check_markers()
    del pool.workers[0]
    await pool.check_markers()


async def test_objection_ends_after_the_growth_of_the_pool(tmp_path, monkeypatch):
    monkeypatch.setattr(marker_check, "MAX_VOTER_COUNT", 1)
    pool = Pool(tmp_path)
    pool.add_worker(MARKER)
    with pytest.raises(IncompleteSnapshotError):
        await pool.check_markers()
    (tmp_path / "worker-0" / MARKER).touch()
    for _ in range(10):
        pool.add_worker(is_private=True)
    await pool.check_markers()


async def test_objectors_do_not_displace_the_voters_of_a_grown_pool(tmp_path):
    pool = Pool(tmp_path)
    for _ in range(8):
        pool.add_worker(MARKER)
    with pytest.raises(IncompleteSnapshotError):
        await pool.check_markers()
    for _ in range(40):
        pool.add_worker()
    await pool.check_markers()


@pytest.mark.parametrize("stale_count", [15, 20])
async def test_majority_of_the_whole_pool_decides_on_an_objection(tmp_path, stale_count):
    pool = Pool(tmp_path)
    for _ in range(stale_count):
        pool.add_worker(MARKER)
    for _ in range(stale_count):
        with pytest.raises(IncompleteSnapshotError):
            await pool.check_markers()
        pool.add_worker()
    for _ in range(3):
        await pool.check_markers()


@pytest.mark.parametrize("objector_index", range(4))
async def test_only_worker_that_can_vote_is_asked_outside_the_sample(tmp_path, monkeypatch, objector_index):
    monkeypatch.setattr(marker_check, "MAX_VOTER_COUNT", 1)
    pool = Pool(tmp_path)
    for index in range(4):
        pool.add_worker(MARKER, is_private=index != objector_index)
    with pytest.raises(IncompleteSnapshotError, match=f"'worker-{objector_index}'"):
        await pool.check_markers()


async def test_objectors_that_answer_first_do_not_outvote_a_slower_majority(tmp_path, monkeypatch):
    monkeypatch.setattr(marker_check, "STRAGGLER_TIMEOUT_SECONDS", 0)
    pool, requests = Pool(tmp_path), []
    for patterns in ([], [MARKER], [MARKER], []):
        pool.add_worker(*patterns)
    responders = pool.responders.copy()
    pool.responders |= dict.fromkeys(["worker-0", "worker-3"], SimpleNamespace(set_request=requests.append))
    check = asyncio.create_task(pool.check_markers())
    await wait_until_async(lambda: check.done() or any(len(poll.votes) == 2 for poll in pool.check._polls.values()))
    for request in requests:
        responders[request.worker].set_request(request)
    await check


@pytest.mark.parametrize(
    ("patterns", "options"),
    [([], {"is_private": True}), (["hour-2"], {})],
    ids=["data_directory", "absent_directory"],
)
@pytest.mark.parametrize(
    ("peers", "is_refused"),
    [
        ([[MARKER], [MARKER]], True),
        ([[MARKER], [MARKER], [MARKER], []], True),
        ([[], []], False),
        ([[MARKER], []], False),
        ([[MARKER], ["hour-2"]], False),
        ([[MARKER], [MARKER], [], []], False),
    ],
)
async def test_majority_of_the_replicas_decides_if_all_workers_abstain(tmp_path, patterns, options, peers, is_refused):
    pool = Pool(tmp_path)
    pool.add_worker(*patterns, **options)
    for absent_patterns in peers:
        pool.add_peer(*absent_patterns)
    with pytest.raises(IncompleteSnapshotError, match="replicas") if is_refused else contextlib.nullcontext():
        await pool.check_markers()


async def test_replicas_check_a_root_with_only_manifests(tmp_path):
    pool = Pool(tmp_path)
    for hour in 1, 2:
        shutil.rmtree(directory := tmp_path / f"leader/hour-{hour}")
        write_hour(directory.parent, hour, hour)
        assert run_command("manifest", directory, "--write").returncode == 0
        for path in directory.glob("[!_]*"):
            path.unlink()
    for _ in range(2):
        pool.add_peer(MARKER)
    with pytest.raises(IncompleteSnapshotError, match="2 of the 3 replicas"):
        await pool.check_markers()


async def test_objection_of_a_replica_stands_until_it_has_the_marker(tmp_path):
    pool = Pool(tmp_path, sites=("east", "west"))
    pool.add_worker()
    for _ in range(2):
        pool.add_peer(f"west/{MARKER}")
    for pool.silent_names in (set(), {"peer-0"}, {"peer-0", "peer-1"}):
        with pytest.raises(IncompleteSnapshotError):
            await pool.check_markers()
    pool.silent_names.remove("peer-1")
    (tmp_path / "peer-1/west" / MARKER).touch()
    await pool.check_markers()


async def test_objection_of_a_replica_ends_with_its_copy(tmp_path):
    pool = Pool(tmp_path)
    pool.add_worker(is_private=True)
    for _ in range(2):
        pool.add_peer(MARKER)
    with pytest.raises(IncompleteSnapshotError):
        await pool.check_markers()
    shutil.rmtree((tmp_path / "peer-0" / MARKER).parent)
    assert await pool.check_markers() is None


async def test_stale_replicas_do_not_outvote_the_leader_and_its_workers(tmp_path):
    pool = Pool(tmp_path)
    pool.add_worker()
    for _ in range(2):
        pool.add_peer(MARKER)
    assert await pool.check_markers() is None


@expect_known_issue("every mount that can vote shows the marker, as if it had not been deleted")
@pytest.mark.parametrize("is_private", [False, True], ids=["stale_worker", "single_replica"])
async def test_deleted_marker_is_refused_if_no_node_has_a_current_mount(tmp_path, is_private):
    pool = Pool(tmp_path)
    pool.copy_root("storage", [MARKER])
    pool.add_worker(is_private=is_private)
    [result] = await asyncio.gather(pool.check_markers(), return_exceptions=True)
    check_expectation(isinstance(result, IncompleteSnapshotError), result)


async def test_abstentions_do_not_shorten_the_wait_for_a_voter(tmp_path, monkeypatch):
    monkeypatch.setattr(marker_check, "STRAGGLER_TIMEOUT_SECONDS", 0)
    pool, requests = Pool(tmp_path), []
    pool.add_worker(MARKER)
    pool.add_worker(is_private=True)
    responder, pool.responders["worker-0"] = pool.responders["worker-0"], SimpleNamespace(set_request=requests.append)
    check = asyncio.create_task(pool.check_markers())
    await wait_until_async(lambda: check.done() or any(poll.votes for poll in pool.check._polls.values()))
    responder.set_request(*requests)
    with pytest.raises(IncompleteSnapshotError):
        await check


async def test_departed_site_does_not_block_its_snapshot(tmp_path):
    pool = Pool(tmp_path, sites=("east", "west"))
    pool.add_worker(f"east/{MARKER}")
    pool.add_worker(site="west")
    with pytest.raises(IncompleteSnapshotError):
        await pool.check_markers()
    del pool.workers[0]
    await pool.check_markers()


async def test_silent_workers_confirm_nothing(tmp_path, monkeypatch):
    monkeypatch.setattr(marker_check, "ANSWER_TIMEOUT_SECONDS", 0.01)
    pool = Pool(tmp_path)
    pool.add_worker()
    pool.responders.clear()
    with pytest.raises(DataUnavailableError, match="no worker has checked its _SUCCESS file"):
        await pool.check_markers()


async def test_worker_with_a_hung_mount_abstains_and_blocks_one_thread(tmp_path, monkeypatch):
    pool, is_released, has_started, calls = Pool(tmp_path), threading.Event(), threading.Event(), []

    def block_call(*arguments, **_):
        calls.append(arguments)
        has_started.set()
        return is_released.wait(60)

    monkeypatch.setattr(marker_votes, "MARKER_TIMEOUT_SECONDS", 0.01)
    monkeypatch.setattr(marker_votes, "has_marker", block_call)
    pool.add_worker()
    try:
        for _ in range(3):
            await pool.check_markers()
        assert has_started.wait(30) and len(calls) == 1
    finally:
        is_released.set()


async def test_leader_publishes_only_once_the_worker_has_the_marker(tmp_path):
    root, stale_root, config_path = tmp_path / "root", tmp_path / "stale", tmp_path / "deployment/deployment.toml"
    write_hour(root, 1, 1)
    shutil.copytree(root, stale_root)
    (root / "hour-1/_SUCCESS").unlink()
    with PortReservations() as ports:
        address = f"--replica={HOST}:{ports.reserve_free_port()}"
        assert run_command("init", config_path.parent, "--data", root, address).returncode == 0
        leader_path = config_path.with_name("leader.toml")
        leader_path.write_text(config_path.read_text().replace(f'"{root}"', f'"{stale_root}"'))
        async with open_replica(load_config(leader_path), "replica-0") as replica, asyncio.TaskGroup() as tasks:
            await replica.history.catch_up(force=False)
            task, leader = tasks.create_task(replica.run()), replica.leader
            with run_node("worker", "--config", config_path, "--name=pool-default", "--threads=1"):
                await wait_until_async(lambda: leader.term and leader.hub.get_workers())
                retrain_id = await submit_snapshot(leader.term, None, "hour-1")

                def get_attempt():
                    return leader.term.saved_state.retrains[retrain_id].attempt

                def has_objection():
                    progress = leader.get_live_state(includes_workers=False).running.get(retrain_id)
                    return progress and "on the leading replica, but not on 1 of the 1" in progress.reason

                await wait_until_async(lambda: has_objection() or get_attempt().finished_at)
                assert get_attempt().state is RetrainState.RUNNING
                (root / "hour-1/_SUCCESS").touch()
                await wait_until_async(lambda: get_attempt().finished_at)
                assert get_attempt().state is RetrainState.PUBLISHED
            task.cancel()


LONG_TIMEOUT_PROGRAM = """
import aiohttp
from detnewton.cli import main
from detnewton.nodes import marker_votes
from detnewton.nodes.coordinator import replica

marker_votes.MARKER_TIMEOUT_SECONDS, replica.PEER_TIMEOUT = 60, aiohttp.ClientTimeout(total=60)
raise SystemExit(main())
"""
"""`long_timeouts` for a replica's process. With the default, a peer that CPU load delays by 1 s abstains."""


def test_leader_publishes_private_copies_only_once_a_majority_of_the_replicas_has_the_marker(tmp_path):
    names, config_path = [f"replica-{index}" for index in range(3)], tmp_path / "deployment/deployment.toml"
    write_hour(root := tmp_path / "root", 1, 1)
    with PortReservations() as ports, contextlib.ExitStack() as stack:
        addresses = [f"{HOST}:{reserve_port_pair(ports)}" for _ in names]
        options = (f"--replica={address}" for address in addresses)
        assert run_command("init", config_path.parent, "--data", root, *options).returncode == 0
        config = config_path.read_text().replace("leader_lease = 1.5", "leader_lease = 30")
        assert "leader_lease = 30" in config, "only the first leader keeps its marker, so it must not be replaced"
        command = [sys.executable, "-c", LONG_TIMEOUT_PROGRAM, "coordinator"]
        for name in names:
            shutil.copytree(root, tmp_path / name)
            path = config_path.with_name(f"{name}.toml")
            path.write_text(config.replace(f'"{root}"', f'"{tmp_path / name}"'))
            stack.enter_context(run_process([*command, "--config", path, "--name", name]))
        credentials = config_path.with_name("credentials")
        client = Client(
            [f"https://{address}" for address in addresses],
            (credentials / "operator.token").read_text().strip(),
            ca_file=str(credentials / "ca.crt"),
            timeout_seconds=120,
        )
        wait_until(lambda: (status := client.get_status()).leader and all(item.is_ready for item in status.replicas))
        retrain_id = client.submit_retrain("hour-1")
        leader_name = wait_until(lambda: client.get_status().leader)
        markers = [tmp_path / name / "hour-1/_SUCCESS" for name in names if name != leader_name]
        for path in markers:
            path.unlink()
        stack.enter_context(
            run_node("worker", "--config", config_path, "--name=pool-default", "--threads=1", "--data-directory", root)
        )
        for status in client.follow_retrain(retrain_id, timeout_seconds=120):
            if "not on 2 of the 3 replicas" in status.reason:
                break
        assert status.state == "delayed", status
        markers[0].touch()
        assert client.wait_for_retrain(retrain_id, timeout_seconds=120).state == "published"
