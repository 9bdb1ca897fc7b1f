"""A simulation whose files belong to sites, on shared storage or on the workers' disks."""

from detnewton.formats.reports import RetrainState
from tests.training.datasets import generate_rows
from tests.training.simulation import Rows, Simulation, WorkerSpec

SITES = ("east", "west", "north")
ROW_COUNTS = dict.fromkeys(SITES, 6000)
POOLS = [WorkerSpec(site, site) for site in SITES]
OWN_PATHS = {site: [site] for site in SITES}


def build_files(seed, row_counts, is_partitioned=True):
    """A file is named after its site. Other files belong to no site."""
    return {
        name: Rows(
            *generate_rows(row_count, seed=10 * seed + index),
            site=name if is_partitioned and name in SITES else "",
            byte_count=None if row_count else 500,
        )
        for index, (name, row_count) in enumerate(row_counts.items())
    }


class SiteSimulation(Simulation):
    """A worker with `paths` has those files on its disk, and any other reads the leader's storage."""

    def __init__(self):
        super().__init__(should_verify=False)

    def list_files(self, spec, age):
        files = self._site_files[age, ""] | self._site_files[age, spec.site]
        return [file for path, file in files.items() if spec.paths is None or path in spec.paths], spec.paths is None


def assert_published(result):
    assert result.outcome.state is RetrainState.PUBLISHED, result.outcome.reason


def build_disk_workers(paths_by_worker, down_workers=()):
    """A worker's name starts with its site."""
    return [
        WorkerSpec(name, name.split("-")[0], paths=frozenset(paths))
        for name, paths in paths_by_worker.items()
        if name not in down_workers
    ]
