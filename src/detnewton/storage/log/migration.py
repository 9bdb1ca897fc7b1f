"""Reading entries of format version 1. The stored bytes, and therefore the hash chain, are never rewritten."""

import msgspec

from detnewton.formats.settings import DEFAULT_MODEL


def migrate_version_1_entry(data: bytes) -> bytes:
    """Return the entry in format version 2. Version 1 had one model, `default`, and no candidates."""
    fields = msgspec.json.decode(data, type=dict[str, msgspec.Raw])
    channels = {name: fields.pop(name, None) for name in ("published_version", "checkpoint", "published_checkpoint")}
    models = {DEFAULT_MODEL: channels | {"latest_version": fields.get("version")}}
    added_fields = {"format_version": 2, "model_name": DEFAULT_MODEL, "is_candidate": False, "models": models}
    return msgspec.json.encode(fields | added_fields)
