"""P5 for every kind of round, against the naive recomputation. Column x0 has mean 1,000 and deviation about 0.05."""

import asyncio
import contextlib
import math

from tests.faults.harness import faults
from tests.faults.harness.archive import Archive
from tests.faults.harness.checker import STEP_TOLERANCE
from tests.faults.harness.recomputation import compute_errors
from tests.faults.harness.snapshots import SHARDS
from tests.faults.harness.stages import Stage
from tests.faults.harness.trial import run_trial
from tests.support.commands import run_command

CURVATURES = ["determinantal", "mean", "raw-determinant", "corrected-mean", "lbfgs", "reference-bfgs", "pooled", "auto"]
ROUND_LIMIT = 12


async def retrain_with_every_curvature(trial):
    """Each runs with all shards, and then with a small shard that misses two rounds and reports late."""
    for curvature in CURVATURES:
        settings = {"curvature": curvature, "max_rounds": ROUND_LIMIT}
        await trial.clients.run_retrain(**settings, warm_start=False)
        retrain = asyncio.create_task(trial.clients.run_retrain(**settings, warm_start=False))
        async with contextlib.AsyncExitStack() as stack:
            async with trial.stop_leader_at(Stage.ROUND_CLOSED):
                await stack.enter_async_context(faults.pause_node(trial.cluster, SHARDS[-1]))
            await trial.wait_for_versions(3)
        await retrain
    await trial.clients.run_retrain(standard_errors=True)
    async with faults.pause_node(trial.cluster, SHARDS[-1]):
        await trial.clients.run_retrain()


def test_p5_every_kind_of_round_matches_and_an_altered_record_does_not(tmp_path):
    result = run_trial(tmp_path, retrain_with_every_curvature)
    assert set(result.findings.violations) <= {"outcome"}, result.findings.describe_violations()
    rounds = Archive(tmp_path).read_rounds()
    check_outcomes(result, rounds)
    check_variety(rounds)
    check_other_blas_kernels(tmp_path)
    check_altered_contribution_is_detected(rounds)
    check_altered_file_fails_audit(tmp_path)


def check_outcomes(result, rounds):
    """Only a baseline that has run `ROUND_LIMIT` rounds is exempt from the checker's outcome rules."""
    curvatures = {item.record["summary"]["retrain_id"]: item.parent["settings"]["curvature"] for item in rounds}
    exempt_ids = [
        retrain_id
        for retrain_id, status in result.history.retrains.items()
        if (status["state"], status["round_count"]) == ("failed", ROUND_LIMIT)
        and curvatures[retrain_id] not in ("pooled", "auto")
    ]
    for message in result.findings.violations["outcome"]:
        assert any(retrain_id in message for retrain_id in exempt_ids), message


def check_variety(rounds):
    moving = [stored for stored in rounds if any(stored.record["step"])]
    summaries = [stored.record["summary"] for stored in moving]
    kinds = {(summary["kind"], summary["uses_reference"], bool(summary["absent_shards"])) for summary in summaries}
    expected_kinds = [("determinantal", False), ("determinantal", True), ("pooled", False), ("gradient", False)]
    assert kinds == {(*kind, has_absent_shard) for kind in expected_kinds for has_absent_shard in (False, True)}
    assert {stored.parent["settings"]["curvature"] for stored in moving} == set(CURVATURES)
    assert min(summary["gap_estimate"] or math.inf for summary in summaries) < 1e-8


def check_other_blas_kernels(state_directory):
    for kernel in ("Prescott", "Sandybridge"):
        audit = run_command("audit", "--state-directory", state_directory, env={"OPENBLAS_CORETYPE": kernel})
        assert audit.returncode == 0, audit.stderr


def check_altered_contribution_is_detected(rounds):
    stored = next(item for item in rounds if item.record["summary"]["kind"] == "pooled" and any(item.record["step"]))
    contribution = stored.record["inputs"]["submissions"][0]["contributions"][0]
    contribution[3] = tuple(value * (1 + 1e-5) for value in contribution[3])
    assert compute_errors(stored)[0] > STEP_TOLERANCE


def check_altered_file_fails_audit(state_directory):
    archive = Archive(state_directory)
    digest = archive.read_entries()[2][0]["record_digest"]
    for history in archive.histories:
        data = bytearray((history / "blobs" / digest).read_bytes())
        data[len(data) // 2] ^= 1
        (history / "blobs" / digest).write_bytes(data)
    audit = run_command("audit", "--state-directory", state_directory)
    assert audit.returncode == 1
    assert digest in audit.stderr
