"""The audit of a 0.1.0 backup whose newest version is altered, with every checksum made consistent again."""

import hashlib
import json

import msgspec
import numpy as np
import pytest

from detnewton.errors import AuditError
from detnewton.storage.audit.auditor import audit_directory

GRADIENTS_INDEX = 3


def read_document(path):
    return json.loads(path.read_bytes().partition(b"\n")[2])


def write_document(path, document):
    data = msgspec.json.encode(document)
    digest = hashlib.sha256(data).hexdigest()
    path.write_bytes(f"{digest}\n".encode() + data)
    return digest


def rewrite_newest_version(history_directory, alter):
    """`alter(record, entry)` modifies the decoded record and entry in place."""
    state = read_document(history_directory / "state")
    entry_path = history_directory / f"versions/{state['version']:012d}"
    entry = read_document(entry_path)
    record = msgspec.msgpack.decode((history_directory / "blobs" / entry["record_digest"]).read_bytes())
    alter(record, entry)
    blob = msgspec.msgpack.encode(record)
    entry["record_digest"] = hashlib.sha256(blob).hexdigest()
    entry["dependency_digests"].append(entry["record_digest"])
    (history_directory / "blobs" / entry["record_digest"]).write_bytes(blob)
    write_document(history_directory / "state", state | {"digest": write_document(entry_path, entry)})


def scale_array(container, key, factor):
    container[key] = msgspec.msgpack.Ext(8, (np.frombuffer(container[key].data) * factor).tobytes())


def get_first_submission(record):
    return record["inputs"]["submissions"][0]


def scale_gradient(record, factor):
    scale_array(get_first_submission(record)["contributions"][0], GRADIENTS_INDEX, factor)


def repeat_submission(record, _entry):
    record["inputs"]["submissions"].append(get_first_submission(record))


def change_epoch(record, _entry):
    get_first_submission(record)["tag"][2] += 1


def drop_submission(record, _entry):
    record["summary"]["shards"].remove(record["inputs"]["submissions"].pop()["contributions"][0][0])


def shift_intercept(record, entry):
    entry["model"]["intercept"] = record["model"]["intercept"] = record["model"]["intercept"] + 1e-6


ALTERATIONS = [
    ("P1: a worker is counted twice", repeat_submission),
    ("P1: a submission has another tag", change_epoch),
    ("P1: the contribution .* is inadmissible", lambda record, _: scale_gradient(record, np.nan)),
    ("P3: coverage .* is below", drop_submission),
    ("P3: the size of shard", lambda record, _: record["inputs"]["shards"][-1].update(row_count=1)),
    ("P3: the manifest is not", lambda record, _: record["summary"].update(retrain_id="other")),
    ("P5: checkpoint", lambda record, _: scale_gradient(record, 1 + 1e-5)),
    ("P5: step", lambda record, _: scale_array(record, "step", 1 + 1e-8)),
    ("P5: model.intercept", shift_intercept),
    ("P5: outcome", lambda record, _: record.update(outcome={"state": "published"})),
    ("the served model differs", lambda _, entry: entry["model"].update(intercept=0.0)),
    ("the served model differs", lambda _, entry: entry["model"].update(key_of_a_later_release=1)),
    ("the served summary differs", lambda _, entry: entry["summary"].update(loss=0.0)),
    ("format_version 99", lambda record, _: record.update(format_version=99)),
    ("is malformed", lambda record, _: record.pop("inputs")),
]


@pytest.mark.parametrize(("message", "alter"), ALTERATIONS)
def test_altered_version_fails_the_audit(extract_fixture, message, alter):
    directory = extract_fixture("backup") / "backup"
    rewrite_newest_version(directory / "history", alter)
    with pytest.raises(AuditError, match=message):
        audit_directory(directory)


def test_version_rewritten_without_alteration_passes_the_audit(extract_fixture):
    directory = extract_fixture("backup") / "backup"
    expected = audit_directory(directory)
    rewrite_newest_version(directory / "history", lambda record, entry: None)
    assert audit_directory(directory) == expected
