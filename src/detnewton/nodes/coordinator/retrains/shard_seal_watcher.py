"""An attempt's seal of the shards that designated workers list, and the listings that seal them again."""

import asyncio
import enum
from collections.abc import Iterable, Mapping, Sequence

from detnewton.concurrency.notification import ChangeNotifier
from detnewton.concurrency.tasks import wait_for_event
from detnewton.control.commands import RecordContent
from detnewton.control.shard_seals import (
    add_hashes,
    build_content_command,
    build_seal,
    find_previous_seal,
    has_same_files,
    is_seal_current,
)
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


class ShardSealWatcher:
    """Call `wait_for_listings`, then keep `run` running. No method writes to the store, so any may be cancelled."""

    def __init__(self, term: LeaderTerm, retrain: Retrain) -> None:
        self.state = SealState.LISTING
        self._term = term
        self._retrain = retrain
        self._catalogs: Sequence[SnapshotManifest] = ()
        self._seal: ShardSeal | None = None
        """None if no shard of the window needs a worker's listing."""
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
            self._catalogs, stored = catalogs, find_previous_seal(self._term.state, self._retrain.id, catalogs[0])
            if stored and is_seal_current(stored, self._get_retrain()):
                self._seal = stored
            else:
                self._seal, self._is_saved = await self._list_shards(stored), False
        self.state = SealState.SEALED
        return self._seal.listings if self._seal else {}

    async def run(self) -> None:
        """Runs until it is cancelled."""
        while self._seal and self.state is not SealState.SUPERSEDED:
            if await wait_for_event(self._is_reseal_due, _POLL_SECONDS) or self._has_new_request():
                self.state = SealState.LISTING
                if self._unsealed_names:  # Further shards tend to follow, and each new seal restarts the machine.
                    await asyncio.sleep(self._term.config.timing.straggler_grace_seconds)
                self._is_reseal_due.clear()
                seal = await self._list_shards(self._seal)
                self.state = SealState.SEALED if has_same_files(self._seal, seal) else SealState.SUPERSEDED
                self._set_seal(seal)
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
        if self._seal and self.state is not SealState.SUPERSEDED:
            self._set_seal(add_hashes(self._seal, hashes))

    def take_command(self) -> RecordContent | None:
        """Return what must be saved before the next round or outcome."""
        if self._is_saved or self._seal is None:
            return None
        self._is_saved = True
        return build_content_command(self._retrain.id, self._catalogs, self._seal)

    def _set_seal(self, seal: ShardSeal) -> None:
        self._is_saved &= seal == self._seal
        self._seal = seal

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
