"""P5 for every kind of round, against the formula of docs/method.md. Column x0 has mean 1,000 and deviation 0.05."""

import asyncio
import contextlib
import copy
import math

import numpy as np
import pytest
from scipy.special import expit

from testing.commands import run_command
from testing.shards import write_columns
from tests.faults.harness import faults, scenarios
from tests.faults.harness.archive import Archive
from tests.faults.harness.checker import STEP_TOLERANCE
from tests.faults.harness.decoding import decode_plain
from tests.faults.harness.recomputation import compute_errors
from tests.faults.harness.snapshots import SHARDS
from tests.faults.harness.stages import Stage
from tests.faults.harness.trial import run_passing_trial, run_trial
from tests.faults.harness.waiting import wait_until

CURVATURES = ["determinantal", "mean", "raw-determinant", "corrected-mean", "lbfgs", "reference-bfgs", "pooled", "auto"]
ROUND_LIMIT = 12


async def retrain_with_every_curvature(trial):
    """Each runs with all shards, and then with a small shard that misses two rounds and reports late."""
    for curvature in CURVATURES:
        settings = {"curvature": curvature, "max_rounds": ROUND_LIMIT}
        await trial.clients.run_retrain(**settings, warm_start=False)
        retrain = asyncio.create_task(trial.clients.run_retrain(**settings, warm_start=False))
        async with contextlib.AsyncExitStack() as stack:
            await scenarios.wait_for_open_retrain(trial)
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
    check_alterations_are_detected(rounds, ALTERATIONS)
    check_altered_file_fails_audit(tmp_path)


def test_p5_renewal_and_rounds_of_a_pool_match(tmp_path):
    async def retrain_until_renewal(trial):
        def has_renewal():
            return any(entry["is_renewal"] for entry, *_ in Archive(tmp_path).read_entries().values())

        # Unlike shards are pooled, and a pooled retrain needs no renewal.
        trial.cluster.snapshots.write_contents(region_count=1)
        trial.start_retrains()
        await wait_until(has_renewal, "a renewal is saved", 0.5)

    run_passing_trial(tmp_path, retrain_until_renewal, has_pool=True)
    [renewal, *_] = [stored for stored in Archive(tmp_path).read_rounds() if "renewal" in list_features(stored)]
    assert alter_hessian(renewal.record)
    assert compute_errors(renewal)["reference"] > STEP_TOLERANCE


@pytest.mark.parametrize(
    ("options", "expected_features"),
    [
        (["--exclude=near_copy"], {"determinantal with one group"}),
        (["--exclude=near_copy", "--l1=0.004", "--standardize"], {"l1 with zeros"}),
        (["--l2=1e-14"], {"float64 basis"}),
        pytest.param(
            ["--l2=1e-14", "--l1=1e-9"],
            {"float64 basis", "l1"},
        ),
    ],
    ids=["one_group", "l1", "float64_basis", "l1_in_float64_basis"],
)
def test_p5_rounds_of_one_site_match(tmp_path, options, expected_features):
    generator = np.random.default_rng(0)
    features = generator.standard_normal((6, 60_000))
    labels = generator.random(60_000) < expit([0.8, -0.5, 0.3, 0.2, 0, 0] @ features - 2)
    columns = {f"x{index}": column for index, column in enumerate(features)} | {"label": labels.astype(np.int8)}
    columns |= {"x0": 1000 + 0.05 * features[0], "near_copy": features[1] + 1e-4 * generator.standard_normal(60_000)}
    write_columns(tmp_path / "rows.parquet", columns)
    locations = ["--state-directory", tmp_path / "state", "--output", tmp_path / "model.json"]

    result = run_command("train", tmp_path / "rows.parquet", "--workers=4", *options, *locations)

    assert result.returncode == 0, result.stderr
    rounds = Archive(tmp_path / "state").read_rounds()
    assert max(error for stored in rounds for error in compute_errors(stored).values()) <= STEP_TOLERANCE
    assert any(expected_features <= list_features(stored) for stored in rounds)
    check_alterations_are_detected(rounds, [alter_gradient, alter_step, alter_model])


def list_features(stored):
    """Return the branches of the formula that the round takes."""
    step, kind = stored.record["step"], stored.record["summary"]["kind"]
    decision, task = step["decision"], decode_plain(stored.record["request"]["task"])
    if not decision["length"]:
        return {"renewal"} if kind == "renewal" and decision["adopts_hessians"] else set()
    has_l1, has_one_group = any(step["frame"]["penalty"]["l1"]), len(step["frame"]["group_shares"]) == 1
    features = {
        "determinantal with one group": decision["exponents"] and has_one_group,
        "determinantal with several groups": len(decision["exponents"]) > 1,
        "determinantal with a reference": decision["exponents"] and decision["uses_reference"],
        "determinantal without a reference": decision["exponents"] and not decision["uses_reference"],
        "l1": has_l1,
        "l1 with zeros": has_l1 and 0 in stored.record["model"]["coefficients"],
        "float64 basis": decision["uses_reference"] and (stored.parent_reference or {}).get("transform"),
        "owed terms": task["pending"],
        "secant pairs": decision["pair_count"] > 1,
        "secant correction": decision["corrects_secant"],
        "lbfgs": decision["initial_scale"] is not None,
    }
    return {kind, *(name for name, is_present in features.items() if is_present)}


def check_outcomes(result, rounds):
    """Only a baseline that has run `ROUND_LIMIT` rounds is exempt from the checker's outcome rules."""
    curvatures = {item.record["summary"]["retrain_id"]: get_curvature(item) for item in rounds}
    exempt_ids = [
        retrain_id
        for retrain_id, status in result.history.retrains.items()
        if (status["state"], status["round_count"]) == ("failed", ROUND_LIMIT)
        and curvatures[retrain_id] not in ("pooled", "auto")
    ]
    for message in result.findings.violations["outcome"]:
        assert any(retrain_id in message for retrain_id in exempt_ids), message


def get_curvature(stored):
    return stored.parent["optimizer"]["settings"]["curvature"]


def check_variety(rounds):
    found = {(name, bool(item.record["inputs"]["absent_splits"])) for item in rounds for name in list_features(item)}
    kinds = ["determinantal with several groups", "determinantal with a reference", "pooled", "gradient", "lbfgs"]
    assert found >= {(kind, has_absent_split) for kind in kinds for has_absent_split in (False, True)}
    assert {name for name, _ in found} >= {"owed terms", "secant pairs", "secant correction"}
    moving = [stored for stored in rounds if any(stored.record["step"]["step"])]
    assert set(map(get_curvature, moving)) == set(CURVATURES)
    assert min(stored.record["summary"]["gap_estimate"] or math.inf for stored in moving) < 1e-8


def check_other_blas_kernels(state_directory):
    for kernel in ("Prescott", "Sandybridge"):
        audit = run_command("audit", "--state-directory", state_directory, env={"OPENBLAS_CORETYPE": kernel})
        assert audit.returncode == 0, audit.stderr


def scale_values(container, key, factor):
    container[key] = tuple(factor * value for value in container[key])


def alter_gradient(record):
    """Each alteration returns whether it applies to the record."""
    scale_values(record["inputs"]["responses"][0][2], 2, 1 + 1e-5)
    return record["step"]["decision"]["origin_round"] == record["summary"]["round_number"]


def alter_step(record):
    scale_values(record["step"], "step", 1 + 3e-9)
    return True


def alter_model(record):
    record["model"]["coefficients"][1] += 3e-9 * max(1, abs(record["model"]["coefficients"][1]))
    return True


def alter_hessian(record):
    for site in record["inputs"]["hessian_sums"]:
        scale_values(record["inputs"]["hessian_sums"], site, 1 + 1e-6)
    return record["step"]["decision"]["adopts_hessians"]


def alter_local_steps(record):
    for _, _, contribution in record["inputs"]["responses"]:
        scale_values(contribution, 5, 1 + 1e-6)
    return record["step"]["decision"]["exponents"]


def alter_log_determinant(record):
    contribution = record["inputs"]["responses"][0][2]
    contribution[5] = (*contribution[5][:-1], *(value + 1e-3 for value in contribution[5][-1:]))
    site = record["inputs"]["responses"][0][0]
    return record["step"]["decision"]["exponents"].get(site)


ALTERATIONS = [alter_gradient, alter_step, alter_model, alter_hessian, alter_local_steps, alter_log_determinant]


def check_alterations_are_detected(rounds, alterations):
    """Each is detected in every round with a step to which it applies."""
    for alter_record in alterations:
        copies = (copy.deepcopy(stored) for stored in rounds if stored.record["step"]["decision"]["length"])
        errors = [max(compute_errors(stored).values()) for stored in copies if alter_record(stored.record)]
        assert min(errors) > STEP_TOLERANCE, alter_record.__name__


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
