"""Profiles the small files of a packed split together, as `SplitReader` loads them."""

from collections.abc import Callable
from contextlib import suppress

from detnewton.errors import DetnewtonError
from detnewton.loading.split_reader import SplitSource, choose_file_thread_count, choose_profile_merge_limits
from detnewton.objective.profile import SplitProfile
from detnewton.readers.errors import translate_read_errors
from detnewton.readers.merged_files import MergedFile, group_small_files, merge_files
from detnewton.readers.stores.data_file import DataFile
from detnewton.readers.stores.hadoop_checksums import rule_out_checksums


def profile_merged_files(
    source: SplitSource,
    column_count: int,
    max_span_bytes: int,
    profile_file: Callable[[DataFile], SplitProfile],
    report_progress: Callable[[], None],
) -> tuple[list[SplitProfile], set[str]]:
    """Return the profiles of the files that could be merged, and the paths of those files.

    A failure is not raised. It leaves its files to be profiled separately, which names the right file and row.
    """
    profiles: list[SplitProfile] = []
    paths: set[str] = set()
    limits, thread_count = choose_profile_merge_limits(max_span_bytes, column_count), choose_file_thread_count(source)
    with suppress(DetnewtonError), translate_read_errors("merged files"):
        for group, are_small in group_small_files(source.files, limits):
            if not are_small:
                continue
            for item in merge_files(rule_out_checksums(group), limits, thread_count, lambda _count: report_progress()):
                if isinstance(item, MergedFile):
                    profiles.append(profile_file(item.file))
                    paths.update(member.path for member in item.members)
    return profiles, paths
