"""The designated workers' listings that the cluster stores, so that they outlast those workers and the leader."""

from collections.abc import Mapping, Sequence

from msgspec.structs import replace

from detnewton.control.commands import RecordContent
from detnewton.control.draft import StateDraft
from detnewton.control.state import ClusterState, Origin, Retrain
from detnewton.formats.content_digests import compute_content_digest, list_worker_files
from detnewton.formats.shard_listings import (
    ShardListings,
    ShardSeal,
    merge_listings,
    outdate_listings,
    replace_listings,
)
from detnewton.formats.snapshot_manifest import SnapshotManifest
from detnewton.formats.splits import FileEntry


def is_seal_current(seal: ShardSeal, retrain: Retrain) -> bool:
    """Return whether `seal` was made for the retrain's attempt, and after its last request."""
    return seal.attempt_number == retrain.attempt.number and seal.request_revision >= retrain.request_revision


def find_previous_seal(state: ClusterState, retrain_id: str, catalog: SnapshotManifest) -> ShardSeal | None:
    """Return the retrain's own seal, or else the latest one of the same snapshot as that of an earlier request."""
    if own := state.shard_seals.get(retrain_id):
        return own
    seals = (seal for seal in state.shard_seals.values() if catalog.digest in seal.listings)
    latest = max(seals, key=lambda seal: seal.request_revision, default=None)
    return latest and replace(latest, request_revision=-1)


def build_seal(
    retrain: Retrain,
    catalogs: Sequence[SnapshotManifest],
    previous: ShardSeal | None,
    fresh: Mapping[str, ShardListings],
) -> ShardSeal:
    """`fresh` is by snapshot. `retrain` must have been read before those listings began."""
    listings = {}
    for catalog in catalogs:
        sealed = previous.listings.get(catalog.digest, {}) if previous else {}
        answers = fresh.get(catalog.snapshot, {})
        if previous is None or previous.request_revision >= retrain.request_revision:
            listings[catalog.digest] = merge_listings(sealed, answers, catalog.has_exact_sizes)
        elif retrain.attempt.origin is Origin.REQUEST:
            listings[catalog.digest] = replace_listings(sealed, answers)
        else:
            listings[catalog.digest] = merge_listings(outdate_listings(sealed), answers, catalog.has_exact_sizes)
    return ShardSeal(
        attempt_number=retrain.attempt.number, request_revision=retrain.request_revision, listings=listings
    )


def has_same_files(first: ShardSeal, second: ShardSeal) -> bool:
    """Return whether a machine that has started with `first` may continue under `second`."""
    return _list_sources(first) == _list_sources(second)


def _list_sources(seal: ShardSeal) -> dict[tuple[str, str, str], list[FileEntry]]:
    return {
        (digest, shard, listing.worker): listing.files
        for digest, listings in seal.listings.items()
        for shard, listing in listings.items()
        if not listing.is_outdated
    }


def add_hashes(seal: ShardSeal, hashes: Mapping[str, Mapping[str, dict[str, str]]]) -> ShardSeal:
    """`hashes` are further `ShardListing.fingerprints`, by manifest digest and shard."""
    listings = {digest: shards.copy() for digest, shards in seal.listings.items()}
    for digest, shards in hashes.items():
        for shard, fingerprints in shards.items():
            listing = listings[digest][shard]
            listings[digest][shard] = replace(listing, fingerprints=listing.fingerprints | fingerprints)
    return replace(seal, listings=listings)


def build_content_command(retrain_id: str, catalogs: Sequence[SnapshotManifest], seal: ShardSeal) -> RecordContent:
    """Return the command that stores `seal`."""
    files, is_complete = [], True
    for catalog in catalogs:
        listings = seal.listings.get(catalog.digest, {})
        files.append(list_worker_files(catalog.worker_shards, listings))
        is_complete &= all(shard in listings and listings[shard].is_complete for shard in catalog.worker_shards)
    confirmed_revision = seal.request_revision if is_complete else 0
    return RecordContent(retrain_id, seal.attempt_number, compute_content_digest(files), confirmed_revision, seal)


def expire_seals(draft: StateDraft) -> None:
    """Keep those of the unfinished retrains, and of the models in service, which may get a follow-up."""
    state = draft.state
    if not state.shard_seals:
        return
    retained_ids = {retrain.id for retrain in state.retrains.values() if not retrain.is_finished}
    retained_ids |= {model.publication.retrain_id for model in state.models.values() if model.publication}
    if not retained_ids.issuperset(state.shard_seals):
        draft.update_cluster(shard_seals={key: seal for key, seal in state.shard_seals.items() if key in retained_ids})
