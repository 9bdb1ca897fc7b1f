"""Chooses the retrains for which one read of a split loads rows. See journal/decisions/shared-reads.md."""

from collections.abc import Iterable

from detnewton.cache.split_cache import CachedSplit
from detnewton.formats.settings import CsvDialect
from detnewton.loading.split_reader import get_dense_encoding

_MAX_DELAY_RATIO = 4 / 3
"""By which retrains of a lower priority may increase the columns that a load decodes."""
_MAX_WIDENING_RATIO = 1.5
"""By which a load's features may exceed those for which its chunks were sized."""


def choose_members(
    first: CachedSplit, priority: int, candidates: Iterable[tuple[int, CachedSplit]], is_splittable: bool
) -> list[CachedSplit]:
    """Return `first`, and those of `candidates` that its load can serve. They come with their retrains' priorities."""
    members, names = [first], set(first.key.columns.feature_names)
    own_count, layout = len(names), first.layout
    for other_priority, cached in sorted(candidates, key=lambda item: -item[0]) if first.may_share_load else ():
        union = names.union(cached.key.columns.feature_names)
        if not cached.may_share_load or not _has_same_dialect(first, cached):
            continue
        if cached.layout is not layout:
            # The spans of a CSV or Arrow file depend on the columns that are read.
            may_adopt = not layout.plans or (is_splittable and len(union) <= _MAX_WIDENING_RATIO * layout.feature_count)
            if cached.chunk_summaries or not may_adopt:
                continue
        if other_priority >= priority:
            own_count = len(union)
        if len(union) <= _MAX_DELAY_RATIO * own_count:
            members.append(cached)
            names = union
    return members


def find_loaded_sibling(members: list[CachedSplit]) -> CachedSplit | None:
    """Return a split in memory whose tiles have every feature of `members`, and are verified for each of them."""
    first, names = members[0], {name for cached in members for name in cached.key.columns.feature_names}
    encoding = get_dense_encoding(*first.key.columns[::2])

    def has_features(cached: CachedSplit) -> bool:
        tiles = (rows.stored for rows in cached.chunks.values())
        return (
            bool(names and cached.chunks)
            and all(item.layout is cached.layout or not item.chunk_summaries for item in members)
            and all(map(cached.is_verified_for, members))
            and all(stored and stored.encoding == encoding and names <= stored.indexes.keys() for stored in tiles)
        )

    siblings = (cached for cached in first.siblings if cached.has_every_row and _has_same_dialect(first, cached))
    return None if first.loads_alone else next(filter(has_features, siblings), None)


def _has_same_dialect(first: CachedSplit, second: CachedSplit) -> bool:
    settings = [cached.key.columns.settings for cached in (first, second)]
    return all(getattr(settings[0], name) == getattr(settings[1], name) for name in CsvDialect.__struct_fields__)
