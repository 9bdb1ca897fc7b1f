"""A `Profiler` over files with many distinct categories."""

from detnewton.cache.pipeline import SplitPipeline
from detnewton.formats.settings import DataSettings
from detnewton.nodes.worker.profiler import Profiler
from testing.pipelines import write_sources

FREQUENT_PAGE = "frequent"


def create_profiler(directory, file_count, thread_count=2):
    """Each file has 100 rows of `FREQUENT_PAGE`, and 900 pages of 200 characters that occur once."""

    def add_pages(index, columns):
        columns["page"] = [FREQUENT_PAGE if row < 100 else f"{index}/{row}/".ljust(200, "q") for row in range(1000)]

    sources = write_sources(directory, [1000] * file_count, add_pages)
    profiler = Profiler(
        "worker", DataSettings(categorical=("page",)), SplitPipeline(10**10, thread_count, lambda: None)
    )
    profiler.set_splits(sources, ["page"])
    return profiler
