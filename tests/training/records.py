"""Checks a committed round record against the simulated files."""

from detnewton.formats.codec import decode_value
from detnewton.training.retrain.records import Checkpoint, RoundRecord


def check_record(simulation, commit, files):
    """P1 and P3, from the files themselves and not from the machine's sizes."""
    record = decode_value(simulation.blobs[commit.record_digest], RoundRecord)
    table = decode_value(simulation.blobs[commit.checkpoint_digest], Checkpoint).decode_table(
        simulation.blobs.__getitem__
    )
    parts = [response.contribution for response in record.inputs.responses]
    workers = [part.worker for part in parts if not part.is_supplement]
    assert len(parts) == len({(part.worker, part.part_number) for part in parts})
    assert len(workers) == len(set(workers))
    assert set(record.response_tags) == {record.request.tag}
    rows = []
    for split in (table.get_split(index) for response in record.inputs.responses for index in response.splits):
        for file in split.files:
            row_count = len(files[file.path].labels)
            start, stop = (row_count * part // split.part_count for part in (split.part, split.part + 1))
            rows += [(file.path, row) for row in range(start, stop)]
    assert len(rows) == len(set(rows))
    assert 0.9 <= commit.summary.coverage <= len(rows) / sum(len(item.labels) for item in files.values()) + 1e-12
