"""The stored form of the control state: named documents, of which a commit rewrites only those that have changed."""

import zlib
from collections.abc import Mapping
from typing import Any, TypeVar

from msgspec.structs import replace

from detnewton.control.state import (
    ClusterState,
    ExpectedWorker,
    ModelRecord,
    Retrain,
    SnapshotId,
    SnapshotRecord,
    TrainingRequest,
)
from detnewton.errors import DetnewtonError
from detnewton.formats.codec import decode_value, encode_value
from detnewton.formats.settings import TrainingSettings
from detnewton.formats.shard_listings import ShardSeal

T = TypeVar("T")

FORMAT_VERSION = 5
_NO_REQUEST = TrainingRequest(snapshot=SnapshotId(""), settings=TrainingSettings())
"""Stands in a retrain's document, which each round rewrites, for its request, which can be large."""


def encode_document(value: object) -> bytes:
    return bytes([FORMAT_VERSION]) + zlib.compress(encode_value(value), level=1)


def _divide_state(state: ClusterState) -> dict[str, object]:
    return {
        "cluster": replace(state, models={}, retrains={}, workers={}, shard_seals={}, aliases={}, deleted_samplings={}),
        **{f"samplings/{name}": item for name, item in state.deleted_samplings.items()},
        "workers": state.workers,
        "aliases": state.aliases,
        **{f"seals/{key}": seal for key, seal in state.shard_seals.items()},
        **{f"models/{name}": model for name, model in state.models.items()},
        **{f"retrains/{key}": retrain for key, retrain in state.retrains.items()},
        **{f"requests/{key}": retrain.request for key, retrain in state.retrains.items()},
    }


def encode_changes(stored: ClusterState | None, state: ClusterState) -> dict[str, bytes | None]:
    """Return the writes that turn the documents of `stored` into those of `state`. None deletes a document."""
    old_values, values = _divide_state(stored) if stored else {}, _divide_state(state)
    writes: dict[str, bytes | None] = dict.fromkeys(old_values.keys() - values.keys())
    for name, value in values.items():
        if value is not old_values.get(name) and value != old_values.get(name):
            writes[name] = encode_document(replace(value, request=_NO_REQUEST) if isinstance(value, Retrain) else value)
    return writes


class StateDecoder:
    """Decodes only the documents that have changed since its last call."""

    def __init__(self) -> None:
        self._documents: Mapping[str, bytes] = {}
        self._values: dict[str, Any] = {}
        self._state = ClusterState()

    def decode_state(self, documents: Mapping[str, bytes]) -> ClusterState:
        if documents is self._documents or not documents:
            return self._state
        values: dict[str, Any] = {}

        def decode_document(name: str, expected_type: type[T]) -> T:
            if (data := documents[name])[0] != FORMAT_VERSION:
                raise DetnewtonError(f"document {name!r} has format version {data[0]}; expected {FORMAT_VERSION}")
            is_known = data == self._documents.get(name)
            value: T = self._values[name] if is_known else decode_value(zlib.decompress(data[1:]), expected_type)
            values[name] = value
            return value

        def list_keys(prefix: str) -> list[str]:
            return sorted(name.removeprefix(prefix) for name in documents if name.startswith(prefix))

        def decode_retrain(key: str) -> Retrain:
            request = decode_document(f"requests/{key}", TrainingRequest)
            return replace(decode_document(f"retrains/{key}", Retrain), request=request)

        self._state = replace(
            decode_document("cluster", ClusterState),
            workers=decode_document("workers", dict[str, ExpectedWorker]),
            aliases=decode_document("aliases", dict[str, str]),
            models={key: decode_document(f"models/{key}", ModelRecord) for key in list_keys("models/")},
            shard_seals={key: decode_document(f"seals/{key}", ShardSeal) for key in list_keys("seals/")},
            deleted_samplings={
                key: decode_document(f"samplings/{key}", dict[str, SnapshotRecord]) for key in list_keys("samplings/")
            },
            retrains={key: decode_retrain(key) for key in list_keys("retrains/")},
        )
        self._documents, self._values = documents, values
        return self._state
