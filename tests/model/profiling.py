"""Profiles files, and builds the encoding of their profiles."""

from detnewton.datasets.snapshots import find_files
from detnewton.formats.settings import DataSettings
from detnewton.formats.splits import FileEntry, Split
from detnewton.loading.profiling import profile_split
from detnewton.objective.profile import ProfileSum


def profile_file(path, names, part=0, part_count=1, **settings):
    (file,) = find_files(str(path))
    split = Split(FileEntry(0, "shard", path.name, file.size, file.is_splittable), part, part_count)
    return profile_split(file, split, DataSettings(**settings), names)


def build_encoding(profiles, names):
    total = ProfileSum()
    for profile in profiles:
        total.add_profile(profile)
    return total.build_encoding(names, allows_missing=True)
