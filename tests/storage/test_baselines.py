"""The gate's baseline and the warm start's checkpoint when blobs are damaged or have expired."""

from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from detnewton.formats.codec import compute_digest, encode_value
from detnewton.formats.reports import RetrainState, RoundKind
from detnewton.nodes.coordinator.retrains.gate_inputs import read_review_context
from detnewton.validation.baseline import Baseline
from tests.storage.replicas import FENCE, build_commit, flip_byte


def get_checkpoint(commit):
    return commit.blobs[commit.checkpoint_digest]


@pytest.mark.parametrize("is_reverted", [False, True])
async def test_checkpoint_does_not_need_the_reference(start_replicas, is_reverted):
    (replica,) = await start_replicas(1)
    commit = await replica.append_commit(state=RetrainState.PUBLISHED, reference=b"reference")
    flip_byte(replica.index.blobs.get_path(commit.reference_digest))
    if is_reverted:
        await replica.append_commit(state=RetrainState.PUBLISHED)
        await replica.log.republish_version(1, FENCE)
    resume = await replica.log.load_resume_state("next")
    assert (resume.previous_checkpoint, resume.reference_blob) == (get_checkpoint(commit), None)


async def test_lost_checkpoint_differs_from_none(start_replicas):
    (replica,) = await start_replicas(1)
    assert (await replica.log.load_resume_state("next")).previous_checkpoint is None
    published, renewal = await replica.append_commit(state=RetrainState.PUBLISHED), build_commit(2)
    await replica.log.append_commit(replace(renewal, summary=replace(renewal.summary, kind=RoundKind.RENEWAL)), FENCE)
    flip_byte(replica.index.blobs.get_path(renewal.checkpoint_digest))
    assert (await replica.log.load_resume_state("next")).previous_checkpoint == get_checkpoint(published)
    flip_byte(replica.index.blobs.get_path(published.checkpoint_digest))
    assert (await replica.log.load_resume_state("next")).previous_checkpoint == b""


async def append_baseline(replica, site, state=RetrainState.PUBLISHED, is_legacy=False, kind=RoundKind.POOLED):
    """`site` identifies the baseline. An earlier release stored it only in the checkpoint."""
    commit, baseline = (
        build_commit(await replica.log.get_next_version(), state=state),
        Baseline(configured_sites=[site]),
    )
    digest = compute_digest(blob := encode_value({"review": {"baseline": baseline}, "version": commit.model.version}))
    commit = replace(
        commit,
        summary=replace(commit.summary, kind=kind),
        blobs=commit.blobs | {digest: blob},
        checkpoint_digest=digest,
        baseline=None if is_legacy else baseline.encode_blob(),
    )
    await replica.log.append_commit(commit, FENCE, is_candidate=state is RetrainState.CANDIDATE)
    return replica.index.blobs.get_path(digest)


async def read_baseline(replica):
    config = SimpleNamespace(snapshots=SimpleNamespace(site_roots={}, independent_windows=False), relays=[])
    resume = await replica.log.load_resume_state("next")
    return (await read_review_context(replica.log, config, "default", resume, None)).baseline


@pytest.mark.parametrize("state", [RetrainState.PUBLISHED, RetrainState.REJECTED, RetrainState.CANDIDATE])
@pytest.mark.parametrize("is_legacy", [False, True])
@pytest.mark.parametrize("has_checkpoint", [False, True])
async def test_republished_version_never_has_another_versions_baseline(
    start_replicas, state, is_legacy, has_checkpoint
):
    (replica,) = await start_replicas(1)
    checkpoint_path = await append_baseline(replica, "own", state, is_legacy)
    await append_baseline(replica, "later", is_legacy=is_legacy)
    if not has_checkpoint:
        flip_byte(checkpoint_path)
    is_lost = is_legacy and not has_checkpoint
    for version in (1, 3):
        await replica.log.republish_version(version, FENCE)
        baseline = await read_baseline(replica)
        assert (baseline.configured_sites, baseline.is_lost) == ([] if is_lost else ["own"], is_lost)


async def test_renewal_supplies_the_baseline_of_an_earlier_release(start_replicas):
    (replica,) = await start_replicas(1)
    checkpoint_path = await append_baseline(replica, "own", is_legacy=True)
    await append_baseline(replica, "own", None, is_legacy=True, kind=RoundKind.RENEWAL)
    flip_byte(checkpoint_path)
    assert (await read_baseline(replica)).configured_sites == ["own"]
