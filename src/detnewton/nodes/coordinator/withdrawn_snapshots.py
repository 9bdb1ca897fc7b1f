"""Corrects the gate's baseline after a revert to a version whose own checkpoint has expired."""

from itertools import dropwhile

from detnewton.nodes.coordinator.snapshot_order import is_older
from detnewton.storage.archive.entry import Channel
from detnewton.storage.archive.log import ResumeState, VersionLog
from detnewton.verdicts.baseline import decode_baseline


def list_withdrawn_snapshots(log: VersionLog, model_name: str, resume: ResumeState) -> list[str]:
    """Return the snapshots in the published checkpoint that the model in service may not have accepted."""
    published = log.get_channel(Channel.PUBLISHED, model_name)
    checkpoint = published.get_state(model_name).published_checkpoint if published else None
    if published is None or checkpoint is None or checkpoint.retrain_id == published.retrain_id:
        return []
    served, baseline = published.decode_model(), decode_baseline(resume.previous_checkpoint)
    snapshots = [item.snapshot for item in baseline.traffic]
    if served.label and baseline.label and served.label != baseline.label:
        return snapshots
    # They are in the order of acceptance, and a rewritten snapshot occurs again.
    later = list(dropwhile(lambda name: name != served.snapshot and is_older(name, served.snapshot), snapshots))
    return later[1:] if later[:1] == [served.snapshot] else later
