"""The first checkpoint of an id model."""

from collections.abc import Mapping

from msgspec.structs import replace

from detnewton.errors import InputError
from detnewton.formats.settings import DEFAULT_MAX_IDS
from detnewton.id_optimizer.start import create_id_state
from detnewton.id_optimizer.vectors import Vectors
from detnewton.id_optimizer.vocabulary import FieldCoefficients
from detnewton.model import Model
from detnewton.model.encoding import IdField
from detnewton.training.retrain.records import Checkpoint


def add_id_state(
    checkpoint: Checkpoint, initial_model: Model | None, served_model: Model | None
) -> tuple[Checkpoint, Vectors]:
    """Return `checkpoint` with the id optimizer's state if its encoding has id fields, and the vectors of that."""
    settings, encoding = checkpoint.optimizer.settings, checkpoint.encoding
    if not (encoding and encoding.id_fields):
        return checkpoint, {}
    if conflict := settings.describe_id_conflict():
        raise InputError(conflict)
    initial_ids = _select_ids(initial_model, encoding.id_fields)
    ids, vectors = create_id_state(
        checkpoint.optimizer,
        encoding.list_id_field_names(),
        id_l2=settings.id_l2 or None,
        max_ids=settings.max_ids or DEFAULT_MAX_IDS,
        initial_ids=initial_ids,
        published_ids=initial_ids if served_model is initial_model else _select_ids(served_model, encoding.id_fields),
    )
    return replace(checkpoint, optimizer=ids.dense, ids=ids), vectors


def _select_ids(model: Model | None, fields: tuple[IdField, ...]) -> Mapping[str, FieldCoefficients]:
    """A field of the same name may have other bucket edges or another id type, and so other ids."""
    if model is None or not model.ids:
        return {}
    arrays = model.get_id_arrays()
    return {
        field.name: FieldCoefficients(*arrays[field.name])
        for field in fields
        if any(map(field.has_same_keys, model.id_fields))
    }
