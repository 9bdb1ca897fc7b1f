import hashlib
import json

import msgspec

from detnewton.storage.log.offline import iterate_chain, open_indexes


def test_version_1_entries_are_read_as_the_default_model(extract_fixture):
    indexes = open_indexes(extract_fixture("backup"))
    chain = list(iterate_chain(indexes))
    assert any(encoded.entry.source_version for encoded in chain)
    for encoded in chain:
        entry, data = encoded.entry, indexes[0].get_entry_path(encoded.entry.version).read_bytes().partition(b"\n")[2]
        stored = json.loads(data)
        assert (stored["format_version"], encoded.data, encoded.digest) == (1, data, hashlib.sha256(data).hexdigest())
        assert (entry.model_name, entry.is_candidate) == ("default", False)
        assert data.endswith(b'"model":' + entry.model_json + b"}")
        expected = {key: stored[key] for key in ("published_version", "checkpoint", "published_checkpoint")}
        expected |= {"latest_version": stored["version"], "candidate_checkpoint": None}
        assert msgspec.to_builtins(entry.models) == {"default": expected}
