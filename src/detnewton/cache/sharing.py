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
    for other_priority, cached in () if first.loads_alone else sorted(candidates, key=lambda item: -item[0]):
        union = names.union(cached.key.columns.feature_names)
        if cached.loads_alone or not _reads_same_bytes(first, cached):
            continue
        if cached.verification and cached.chunk_summaries and not cached.summary:
            continue  # Only its own verification has the hashes of the chunks that it has already loaded.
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
    """Return a verified split in memory whose tiles have columns that `members` need, and can take their others."""
    first, names = members[0], {name for cached in members for name in cached.key.columns.feature_names}
    digests, encoding = {_get_digest(cached) for cached in members}, get_dense_encoding(*first.key.columns[::2])

    def count_common_columns(cached: CachedSplit) -> int:
        if not cached.has_every_row or not cached.chunks or not (stored := cached.chunks[0].stored):
            return 0
        is_compatible = _reads_same_bytes(first, cached) and digests == {_get_digest(cached)}
        is_compatible &= all(item.layout is cached.layout or not item.chunk_summaries for item in members)
        is_compatible &= len(names.union(stored.indexes)) <= _MAX_WIDENING_RATIO * cached.layout.feature_count
        return len(names.intersection(stored.indexes)) * (is_compatible and stored.encoding == encoding)

    counts = {} if first.loads_alone else {cached: count_common_columns(cached) for cached in first.siblings}
    return max(filter(counts.get, counts), key=counts.__getitem__, default=None)


def _get_digest(cached: CachedSplit) -> int | None:
    return cached.verification.digest if cached.verification else None


def _reads_same_bytes(first: CachedSplit, second: CachedSplit) -> bool:
    """Return whether both parse the files alike, and expect the same content. A preload expects none yet."""
    digests, settings = {_get_digest(first), _get_digest(second)}, [c.key.columns.settings for c in (first, second)]
    has_same_dialect = all(getattr(settings[0], n) == getattr(settings[1], n) for n in CsvDialect.__struct_fields__)
    return has_same_dialect and (len(digests) == 1 or (0 in digests and None not in digests))
