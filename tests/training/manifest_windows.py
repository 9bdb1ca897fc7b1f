"""Simulated windows whose manifests list files that are absent."""

from msgspec.structs import replace

from detnewton.formats.splits import SplitSize
from tests.training.datasets import generate_rows
from tests.training.simulation import Simulation, WorkerSpec, split_rows

POOL = [WorkerSpec("worker-0"), WorkerSpec("worker-1")]


class ManifestSimulation(Simulation):
    """Every snapshot has a manifest. Neither the root nor any worker has the files in `absent_paths`."""

    def __init__(self, absent_paths=(), has_sizes=True):
        super().__init__(should_verify=False)
        self._absent_paths, self._has_sizes = set(absent_paths), has_sizes

    def _build_catalog(self, age, sizes, is_upper_bound):
        sizes = {path: SplitSize(len(rows.labels), len(rows.labels)) for path, rows in self._window[age].items()}
        catalog = super()._build_catalog(age, sizes if self._has_sizes else {}, is_upper_bound)
        for path in self._absent_paths & self._window[age].keys():
            del self._site_files[age, self._window[age][path].site][path]
        shards = [replace(s, files=None) if s.shard in self._absent_paths else s for s in catalog.shards]
        header = {name: getattr(catalog, name) for name in ("digest", "site_digests", "change_digests")}
        return type(catalog).from_shards(catalog.snapshot, shards, **header)


def generate_window(snapshot_count=3):
    """Return the snapshots by age. Each has 20 shards of equal size, named `AGE-INDEX`."""
    snapshots = (split_rows(*generate_rows(4000, 3, age, intercept=-1), 20) for age in range(snapshot_count))
    return [{f"{age}-{i:02}": rows for i, rows in enumerate(files.values())} for age, files in enumerate(snapshots)]


def create_holders(window, paths):
    """Return `holder`, which alone has `paths`, and a worker with the other files."""
    other_paths = frozenset(path for files in window for path in files) - set(paths)
    return [WorkerSpec("holder", paths=frozenset(paths)), WorkerSpec("other", paths=other_paths)]


def run_window(simulation, window, workers=POOL, **options):
    return simulation.run_retrain(window[0], older=window[1:], workers=workers, timeout=300, **options)
