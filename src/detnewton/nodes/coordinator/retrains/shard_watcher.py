"""An attempt's seal of the shards that designated workers list, and the listings that seal them again."""

import asyncio
import enum
from collections.abc import Iterable, Mapping, Sequence

from msgspec.structs import replace

from detnewton.concurrency.notification import ChangeNotifier
from detnewton.concurrency.tasks import wait_for_event
from detnewton.control.commands import RecordContent
from detnewton.control.shard_seals import build_content_command, build_seal, is_seal_current
from detnewton.control.state import Retrain
from detnewton.formats.shard_listings import ShardListings, ShardSeal
from detnewton.formats.snapshot_manifest import SnapshotManifest
from detnewton.nodes.coordinator.leadership.term import LeaderTerm

_POLL_SECONDS = 0.25
"""Of the check for a repeated request."""


class SealState(enum.Enum):
    LISTING = enum.auto()
    """The first seal or a reseal is under way, so no outcome is saved."""
    SEALED = enum.auto()
    SUPERSEDED = enum.auto()
    """A reseal has found other files. The attempt continues with a new machine once that seal is stored."""


class ShardWatcher:
    """Call `wait_for_listings`, then keep `run` running. No method writes to the store, so any may be cancelled."""

    def __init__(self, term: LeaderTerm, retrain: Retrain) -> None:
        self.state = SealState.LISTING
        self._term = term
        self._retrain = retrain
        self._catalogs: Sequence[SnapshotManifest] = ()
        self._seal: ShardSeal | None = None
        """None if no shard of the window needs a worker's listing."""
        self._command: RecordContent | None = None
        """It stores `_seal`."""
        self._is_saved = True
        self._is_reseal_due = asyncio.Event()
        self._unsealed_names: set[str] = set()
        self._results = ChangeNotifier()

    @property
    def is_sealed(self) -> bool:
        """Whether the machine has the files that were listed after every request and all evidence so far."""
        return self.state is SealState.SEALED and not (self._is_reseal_due.is_set() or self._has_new_request())

    async def wait_for_listings(self, catalogs: Sequence[SnapshotManifest]) -> Mapping[str, ShardListings]:
        """Return `RetrainStart.shard_listings`. An attempt that has been sealed before lists nothing."""
        if any(catalog.worker_shards for catalog in catalogs):
            self._catalogs, stored = catalogs, self._term.state.shard_seals.get(self._retrain.id)
            if stored and is_seal_current(stored, self._get_retrain()):
                self._seal, self._command = stored, build_content_command(self._retrain.id, catalogs, stored)
            else:
                self._set_seal(await self._list_shards(stored))
        self.state = SealState.SEALED
        return self._seal.listings if self._seal else {}

    async def run(self) -> None:
        """Runs until it is cancelled."""
        while self._command and self.state is not SealState.SUPERSEDED:
            if await wait_for_event(self._is_reseal_due, _POLL_SECONDS) or self._has_new_request():
                self.state, content_digest = SealState.LISTING, self._command.content_digest
                if self._unsealed_names:  # Further shards tend to follow, and each new seal restarts the machine.
                    await asyncio.sleep(self._term.config.timing.straggler_grace_seconds)
                self._is_reseal_due.clear()
                seal, sources = await self._list_shards(self._seal), _list_sources(self._command.seal)
                is_changed = self._set_seal(seal).content_digest != content_digest or _list_sources(seal) != sources
                self.state = SealState.SUPERSEDED if is_changed else SealState.SEALED
                self._results.notify_waiters()
        await asyncio.Future()

    def require_reseal(self, unsealed_names: Iterable[str] = ()) -> None:
        """`unsealed_names` are the designated workers that are known to have new files."""
        if self._seal:
            self._unsealed_names.update(unsealed_names)
            self._is_reseal_due.set()

    async def wait_until_sealed(self) -> bool:
        """Return True once `is_sealed`, or False once the seal is superseded."""
        while self.state is not SealState.SUPERSEDED and not self.is_sealed:
            await self._results.get_next_change().wait()
        return self.is_sealed

    def add_hashes(self, hashes: Mapping[str, Mapping[str, dict[str, str]]]) -> None:
        """`hashes` are those of a `SaveHashes` instruction."""
        if self._seal is None or self._command is None or self.state is SealState.SUPERSEDED:
            return
        listings = {
            digest: {
                shard: replace(item, fingerprints=item.fingerprints | hashes.get(digest, {}).get(shard, {}))
                for shard, item in shards.items()
            }
            for digest, shards in self._seal.listings.items()
        }
        if listings != self._seal.listings:
            self._seal, self._is_saved = replace(self._seal, listings=listings), False
            self._command = replace(self._command, seal=self._seal)

    def take_command(self) -> RecordContent | None:
        """Return what must be saved before the next round or outcome."""
        command, self._is_saved = None if self._is_saved else self._command, True
        return command

    def _get_retrain(self) -> Retrain:
        return self._term.state.find_attempt(self._retrain.id, self._retrain.attempt.number) or self._retrain

    def _has_new_request(self) -> bool:
        return self._seal is not None and self._get_retrain().request_revision > self._seal.request_revision

    async def _list_shards(self, previous: ShardSeal | None) -> ShardSeal:
        retrain, names, self._unsealed_names = self._get_retrain(), self._unsealed_names, set()
        fresh = await self._term.shard_lister.list_shards(
            self._catalogs, self._term.state.suspended_sites, previous, names
        )
        return build_seal(retrain, self._catalogs, self._seal or previous, fresh)

    def _set_seal(self, seal: ShardSeal) -> RecordContent:
        self._is_saved &= seal == self._seal
        self._seal, self._command = seal, build_content_command(self._retrain.id, self._catalogs, seal)
        return self._command


def _list_sources(seal: ShardSeal | None) -> set[tuple[str, str, str]]:
    """Return the catalog digest, the shard and the worker of each listing."""
    listings = seal.listings if seal else {}
    return {(digest, shard, item.worker) for digest, shards in listings.items() for shard, item in shards.items()}
