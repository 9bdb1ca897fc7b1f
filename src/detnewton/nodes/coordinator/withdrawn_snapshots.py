"""Corrects the gate's baseline after a revert to a version whose own checkpoint has expired."""

from collections.abc import Sequence

from detnewton.nodes.coordinator.snapshot_order import is_older
from detnewton.nodes.coordinator.versions import read_trained_entry
from detnewton.storage.archive.entry import Channel
from detnewton.storage.archive.log import ResumeState, VersionLog
from detnewton.verdicts.baseline import WithdrawnSnapshots, decode_baseline
from detnewton.verdicts.traffic import Traffic


async def list_withdrawn_snapshots(log: VersionLog, model_name: str, resume: ResumeState) -> WithdrawnSnapshots | None:
    """Return None if the published checkpoint is that of the model in service."""
    published = log.get_channel(Channel.PUBLISHED, model_name)
    checkpoint = published.get_state(model_name).published_checkpoint if published else None
    if published is None or checkpoint is None or checkpoint.retrain_id == published.retrain_id:
        return None
    served, baseline = published.decode_model(), decode_baseline(resume.previous_checkpoint)
    trained = await read_trained_entry(log, published)
    version = trained.source_version or trained.version
    if served.label and baseline.label and served.label != baseline.label:
        return WithdrawnSnapshots(version, frozenset(range(len(baseline.traffic))))
    return WithdrawnSnapshots(version, find_later_traffic(baseline.traffic, version, served.snapshot))


def find_later_traffic(traffic: Sequence[Traffic], served_version: int, served_snapshot: str) -> frozenset[int]:
    """Return the indices of the items that were accepted after the model in service was computed."""
    names = [item.snapshot for item in traffic]
    # Only names can order the items without a version, which are in the order of acceptance.
    if any(0 < item.version <= served_version for item in traffic):
        end = len(names)
    elif served_snapshot in names:
        end = names.index(served_snapshot) + 1
    else:
        end = next((index for index, name in enumerate(names) if is_older(served_snapshot, name)), len(names))
    return frozenset(index for index, item in enumerate(traffic) if item.version > served_version or index >= end)
