"""The stored form of a sealed window. Every round names its blobs, so that a new leader lists nothing."""

import zlib
from collections.abc import Mapping
from contextlib import suppress
from typing import NamedTuple, TypeVar
from weakref import WeakKeyDictionary

import msgspec
from msgspec.structs import replace

from detnewton.concurrency.tasks import run_in_daemon_thread
from detnewton.config.coordinator import SnapshotSettings
from detnewton.datasets.listing import DataLocation
from detnewton.errors import DetnewtonError
from detnewton.formats.codec import compute_digest, decode_value, encode_value
from detnewton.formats.settings import RetrainSpec
from detnewton.formats.snapshot_manifest import SnapshotManifest
from detnewton.nodes.coordinator.inputs.window import WindowListing
from detnewton.storage.log.version_log import VersionLog

T = TypeVar("T")

SEAL_FORMAT_VERSION = 1
"""The format of a `StoredSeal` and its manifests. A seal of another version is ignored, and its window listed again."""


class ManifestBlobs(msgspec.Struct, frozen=True, array_like=True):
    """The digests of the blobs of a `SnapshotManifest`."""

    columns_digest: str
    """The digest of the encoded manifest without its `block_lists`."""
    block_lists_digest: str


class StoredSeal(msgspec.Struct, frozen=True, kw_only=True):
    """A `WindowListing`, whose fields have the same names."""

    format_version: int
    config_digest: str
    """The digest of the listing's `SnapshotSettings`. Other settings may give other shards or bounds."""
    snapshots: list[ManifestBlobs]
    reusable_snapshots: dict[str, ManifestBlobs]
    marker: str
    ages: list[int]
    logical_times: dict[str, int]
    skipped_snapshots: dict[str, str]


class EncodedSeal(NamedTuple):
    digest: str
    """The digest of the encoded `StoredSeal`."""
    blobs: dict[str, bytes]
    """By digest."""


class SealCodec:
    """Keeps each manifest's blobs while that manifest exists, because consecutive windows share most of theirs."""

    def __init__(self, config: SnapshotSettings) -> None:
        self._config_digest = compute_digest(encode_value(config))
        self._encoded: WeakKeyDictionary[SnapshotManifest, tuple[ManifestBlobs, dict[str, bytes]]] = WeakKeyDictionary()

    def encode_seal(self, listing: WindowListing) -> EncodedSeal:
        """Encode the manifests of `listing`. The call blocks, so run it outside the event loop."""
        blobs: dict[str, bytes] = {}

        def add_manifest(manifest: SnapshotManifest) -> ManifestBlobs:
            if manifest not in self._encoded:
                parts = map(_encode_blob, (replace(manifest, block_lists={}), manifest.block_lists))
                manifest_blobs = {compute_digest(blob): blob for blob in parts}
                self._encoded[manifest] = ManifestBlobs(*manifest_blobs), manifest_blobs
            stored, manifest_blobs = self._encoded[manifest]
            blobs.update(manifest_blobs)
            return stored

        seal = StoredSeal(
            format_version=SEAL_FORMAT_VERSION,
            config_digest=self._config_digest,
            snapshots=list(map(add_manifest, listing.snapshots)),
            reusable_snapshots={name: add_manifest(item) for name, item in listing.reusable_snapshots.items()},
            marker=listing.marker,
            ages=listing.ages,
            logical_times=listing.logical_times,
            skipped_snapshots=listing.skipped_snapshots,
        )
        blob = _encode_blob(seal)
        digest = compute_digest(blob)
        return EncodedSeal(digest, blobs | {digest: blob})

    async def read_seal(
        self, log: VersionLog, digest: str, spec: RetrainSpec, location: DataLocation
    ) -> WindowListing | None:
        """Return None if a blob has expired, or if the seal is of another format version or configuration."""
        with suppress(DetnewtonError, msgspec.DecodeError):
            if (seal_blobs := await log.read_blobs([digest])) is None:
                return None
            seal = _decode_blob(seal_blobs[digest], StoredSeal)
            if (seal.format_version, seal.config_digest) != (SEAL_FORMAT_VERSION, self._config_digest):
                return None
            stored_manifests = {*seal.snapshots, *seal.reusable_snapshots.values()}
            digests = {digest for item in stored_manifests for digest in msgspec.structs.astuple(item)}
            if (blobs := await log.read_blobs(digests)) is None:
                return None
            manifests = {
                item: await run_in_daemon_thread(self._decode_manifest, item, blobs) for item in stored_manifests
            }
            return WindowListing(
                spec=spec,
                snapshots=[manifests[item] for item in seal.snapshots],
                location=location,
                marker=seal.marker,
                ages=seal.ages,
                logical_times=seal.logical_times,
                skipped_snapshots=seal.skipped_snapshots,
                reusable_snapshots={name: manifests[item] for name, item in seal.reusable_snapshots.items()},
                has_cached_snapshots=True,
            )
        return None

    def _decode_manifest(self, stored: ManifestBlobs, blobs: Mapping[str, bytes]) -> SnapshotManifest:
        block_lists = _decode_blob(blobs[stored.block_lists_digest], dict[str, str])
        manifest = replace(_decode_blob(blobs[stored.columns_digest], SnapshotManifest), block_lists=block_lists)
        self._encoded[manifest] = stored, {digest: blobs[digest] for digest in msgspec.structs.astuple(stored)}
        return manifest


def _encode_blob(value: object) -> bytes:
    return zlib.compress(encode_value(value), level=1)


def _decode_blob(blob: bytes, expected_type: type[T]) -> T:
    return decode_value(zlib.decompress(blob), expected_type)
