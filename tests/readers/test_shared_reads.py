"""Concurrent retrains in one pipeline: what they share, and that each gets the rows that it would get alone."""

import gc
import random
import threading
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from detnewton.cache import admission as admission_module
from detnewton.cache import pipeline as pipeline_module
from detnewton.cache import scans as scans_module
from detnewton.cache import split_loader as loader_module
from detnewton.cache.scans import MemoryPolicy
from detnewton.formats.splits import Split
from detnewton.objective.basis import Basis
from detnewton.objective.penalty import Penalty
from detnewton.optimizer.reference import CurvatureModel
from detnewton.optimizer.summaries.anchor import Anchor
from detnewton.optimizer.task import Frame
from testing.waiting import wait_until
from tests.readers.shared_scans import (
    MODELS,
    NAMES,
    WRITERS,
    build_columns,
    build_point,
    check_results,
    create_pipeline,
    measure_reads,
    scan_together,
    start_scans,
    sum_scan,
    write_sources,
)

POLICIES = MemoryPolicy.STREAM, MemoryPolicy.SUMMARIZE, MemoryPolicy.RESUMMARIZE


def set_anchor(pipeline, slot, policy):
    count, centers = len(names := MODELS[slot].feature_names), np.where(np.array(names) == "x09", 1e6, 0.5)
    basis, penalty = Basis(centers, centers * 0, np.full(count, 0.3)), Penalty(*np.zeros((2, count + 1)))
    model = CurvatureModel(Frame(basis=basis, penalty=penalty, group_shares={"": 1.0}, mean_curvature=0.2), None)
    pipeline.set_policy(policy, lambda: Anchor(build_point(MODELS[slot]), model), slot)


def open_slots(pipeline, models, priorities=None):
    for slot, columns in models.items():
        pipeline.open_slot(slot, (priorities or {}).get(slot, 0), ["hour"], columns, lambda: None)


@pytest.mark.parametrize("suffix", WRITERS)
@pytest.mark.parametrize("is_packed", [False, True])
def test_concurrent_models_share_one_read_and_one_copy_of_the_features(tmp_path, suffix, is_packed):
    sources, pipeline = write_sources(tmp_path, [9000, 300, 4000], suffix), create_pipeline()
    if is_packed:
        first, *others = (source.split.file for source in sources.values())
        files = tuple(source.files[0] for source in sources.values())
        sources = {0: sources[0]._replace(split=Split(first, packed_files=tuple(others)), files=files)}
    open_slots(pipeline, MODELS)
    # The first model's loads start before the others have an allocation.
    results = {slot: scan_together(pipeline, sources, {slot: MODELS[slot]})[slot] for slot in MODELS}

    check_results(pipeline, sources, MODELS, results)
    assert measure_reads(pipeline, sources) < 1.1
    assert len({rows.stored for split in pipeline._state.splits for rows in split.cached.chunks.values()}) == len(
        sources
    )


def test_late_models_take_the_tiles_of_a_model_that_has_all_their_features(tmp_path):
    sources, pipeline = write_sources(tmp_path, [70_000, 30_000]), create_pipeline()
    scan_together(pipeline, sources, {"wide": build_columns()})
    for slot in MODELS:
        scan_together(pipeline, sources, {slot: MODELS[slot]})

    check_results(pipeline, sources, MODELS, scan_together(pipeline, sources, MODELS))
    assert measure_reads(pipeline, sources) < 1.2
    assert len({rows.stored for split in pipeline._state.splits for rows in split.cached.chunks.values()}) == 2
    gc.collect()
    assert pipeline._cache.used_byte_count == pipeline._state.count_allocated_bytes()


@pytest.mark.parametrize(
    ("settings", "message"),
    [
        ({"label": "conversion"}, "the cell is null"),
        ({"label": "absent"}, "'absent' is missing"),
        ({"label": "mixed"}, "both 0 and -1"),
        ({"names": NAMES}, "must be finite"),
    ],
)
@pytest.mark.parametrize("is_first", [False, True])
def test_invalid_column_fails_only_its_own_model(tmp_path, settings, message, is_first):
    def damage_columns(columns):
        columns["x38"][-1], columns["mixed"] = np.inf, columns["weight"] - 1

    sources, pipeline = write_sources(tmp_path, [3000] * 3, edit_columns=damage_columns), create_pipeline()
    healthy, broken = (
        {slot: MODELS[slot] for slot in ("clicks", "weighted")},
        build_columns(**{"names": NAMES[:8]} | settings),
    )
    open_slots(pipeline, healthy | {"broken": broken})
    if is_first:
        pipeline.allocate_splits(sources, broken, ["hour"], "broken")
    results = scan_together(pipeline, sources, healthy)
    pipeline.allocate_splits(sources, broken, ["hour"], "broken")

    check_results(pipeline, sources, healthy, results)
    wait_until(lambda: all(state.failure for state in pipeline.get_states("broken").values()))
    assert all(message in str(state.failure.error) for state in pipeline.get_states("broken").values())


@pytest.mark.parametrize("unselected_value", [np.nan, 1e80, 5.0])
@pytest.mark.parametrize("is_constant", [False, True])
def test_unselected_rows_do_not_affect_a_model_that_shares_their_column(tmp_path, unselected_value, is_constant):
    def replace_cells(columns):
        columns["x39"] = np.where(columns["label"], 0.1 if is_constant else 1e-3 * columns["x39"], unselected_value)

    sources, pipeline = write_sources(tmp_path, [3000] * 2, edit_columns=replace_cells), create_pipeline()
    models = {slot: MODELS[slot] for slot in ("clicks", "conversions")}

    results = scan_together(pipeline, sources, models)

    check_results(pipeline, sources, models, results)
    assert (results["conversions"][-1][-1] == results["conversions"][-2][-1] == 0.1) == is_constant


@pytest.mark.parametrize("unselected_value", [np.nan, 0.0, -1.0, 1e60])
@pytest.mark.parametrize("selected_scale", [1e9, 1e-50])
@pytest.mark.parametrize("order", ["alone", "together", "filtered first", "filtered last"])
def test_every_model_gets_the_moments_of_its_own_rows(tmp_path, unselected_value, selected_scale, order):
    """The expected moments come from the written arrays. The relative spread is 1e-11 at the larger scale."""

    def replace_cells(columns):
        spread = 0.01 if selected_scale > 1 else selected_scale
        columns["x39"] = np.where(columns["label"], selected_scale + spread * columns["x39"], unselected_value)
        written.update(columns)

    written, pipeline = {}, create_pipeline()
    sources = write_sources(tmp_path, [3000], edit_columns=replace_cells)
    models = {"filtered": build_columns(NAMES[37:], label="conversion", where="label = 1")}
    if order != "alone" and not np.isnan(unselected_value):
        models["all"] = build_columns(NAMES[37:])
    groups = [[slot] for slot in sorted(models, reverse=order == "filtered first")]

    for group in [list(models)] if order == "together" else groups:
        scans = start_scans(pipeline, sources, {slot: models[slot] for slot in group})
        for slot, scan in zip(group, scans, strict=True):
            (moments,) = [rows.moments for *_, rows in pipeline.read_scan(scan)]
            values = written["x39"][written["label"] == 1] if slot == "filtered" else written["x39"]
            assert moments.variances[-1] == pytest.approx((values - values.min()).var(), rel=1e-9, abs=0)
            assert moments.maxima[-1] == pytest.approx(values.max(), rel=1e-14, abs=1e-14 * np.abs(values).max())


@pytest.mark.parametrize("is_closed", [True, False])
def test_retrain_whose_pilot_never_starts_blocks_no_other(tmp_path, monkeypatch, is_closed):
    monkeypatch.setattr(scans_module, "_PIN_SECONDS", 600 if is_closed else 0.1)
    monkeypatch.setattr(admission_module, "DEADLOCK_TIMEOUT_SECONDS", 0.05)
    sources, pipeline = write_sources(tmp_path, [8000] * 12), create_pipeline(6 * 10**6)
    held, other = MODELS["clicks"], MODELS["germany"]
    pipeline.open_slot("other", 0, ["hour"], None, lambda: None)
    pipeline.allocate_splits({}, other, ["hour"], "other")
    pipeline.open_slot("held", 1, ["hour"], held, lambda: None)
    pipeline.set_policy(MemoryPolicy.HOLD, slot="held")
    pipeline.allocate_splits(sources, held, ["hour"], "held")
    wait_until(lambda: len(pipeline._state.loads) == 3 and all(load.needs_memory for load in pipeline._state.loads))
    pipeline.allocate_splits(sources, other, ["hour"], "other")
    scan = pipeline.start_scan(sources, slot="other")
    if is_closed:
        pipeline.close_slot("held")

    row_counts = []
    threading.Thread(
        target=lambda: row_counts.extend(i[2].row_count for i in pipeline.read_scan(scan)), daemon=True
    ).start()

    wait_until(lambda: sum(row_counts) == 96_000, timeout_seconds=30)
    pipeline.open_slot("held", 1, ["hour"], held, lambda: None)
    pipeline.set_policy(MemoryPolicy.STREAM, slot="held")
    pipeline.allocate_splits(sources, held, ["hour"], "held")
    assert sum(item[2].row_count for item in pipeline.read_scan(pipeline.start_scan(sources, slot="held"))) == 96_000


def test_cell_that_a_filter_has_hidden_is_invalid_for_a_late_model(tmp_path):
    def replace_cells(columns):
        columns["x20"][columns["label"] == 0] = np.nan

    sources, pipeline = write_sources(tmp_path, [3000], edit_columns=replace_cells), create_pipeline()
    scan_together(pipeline, sources, {"conversions": MODELS["conversions"]})
    pipeline.allocate_splits(sources, MODELS["clicks"], ["hour"], "clicks")

    assert "x20" in str(wait_until(lambda: pipeline.get_states("clicks")[0].failure).error)


def test_wide_model_of_a_lower_priority_does_not_join_the_load_of_a_narrow_one(tmp_path):
    sources, pipeline = write_sources(tmp_path, [50_000]), create_pipeline()
    models = {"narrow": build_columns(NAMES[:2]), "wide": build_columns()}
    open_slots(pipeline, models, {"narrow": 1})

    scan_together(pipeline, sources, {"narrow": models["narrow"]})

    assert measure_reads(pipeline, sources) < 0.15


def test_models_beyond_memory_wait_for_each_others_anchors_and_read_once(tmp_path, used_byte_counts, monkeypatch):
    monkeypatch.setattr(loader_module, "probe_pages", lambda *_: None)  # Here they would be a sixth of the bytes.
    sources, pipeline = write_sources(tmp_path, [8000] * 30), create_pipeline(20 * 10**6)
    for slot in MODELS:
        pipeline.set_policy(MemoryPolicy.HOLD, slot=slot)
    held_scans = start_scans(pipeline, sources, MODELS)
    wait_until(lambda: all(any(item.needs_memory for item in pipeline.get_states(slot).values()) for slot in MODELS))
    with ThreadPoolExecutor(len(MODELS)) as executor:
        futures = {}
        for scan, (slot, columns) in zip(held_scans, MODELS.items(), strict=True):
            pipeline.stop_scan(scan)
            set_anchor(pipeline, slot, MemoryPolicy.RESUMMARIZE)
            futures[slot] = executor.submit(sum_scan, pipeline, pipeline.start_scan(sources, slot=slot), columns)
            wait_until(lambda slot=slot: pipeline.get_states(slot)[0].completed_share == 1)

    assert max(used_byte_counts) <= 20 * 10**6 and measure_reads(pipeline, sources) < 1.1
    for slot, future in futures.items():
        expected = scan_together(create_pipeline(), sources, {slot: MODELS[slot]})[slot]
        np.testing.assert_allclose(np.hstack(future.result()[:2]), np.hstack(expected[:2]), rtol=1e-7)


def test_pinned_model_whose_load_is_queued_learns_that_memory_is_full(tmp_path, monkeypatch):
    """The reserved bytes stand for memory that is in use, and is neither allocated nor evictable."""
    monkeypatch.setattr(admission_module, "DEADLOCK_TIMEOUT_SECONDS", 0.01)
    sources, pipeline = write_sources(tmp_path, [2000]), create_pipeline(20 * 10**6)
    pipeline._cache.reserve_bytes(0, 20 * 10**6)
    pipeline.open_slot("clicks", 0, ["hour"], MODELS["clicks"], lambda: None)
    pipeline.set_policy(MemoryPolicy.HOLD, slot="germany")
    monkeypatch.setattr(pipeline_module, "choose_members", lambda first, *_: [first])
    start_scans(pipeline, sources, {slot: MODELS[slot] for slot in ("clicks", "germany")})
    wait_until(lambda: pipeline.get_states("germany")[0].needs_memory, timeout_seconds=20)
    pipeline.set_policy(MemoryPolicy.STREAM, slot="germany")
    pipeline._cache.release_bytes(20 * 10**6)
    wait_until(lambda: pipeline.get_states("clicks")[0].is_resident)


@pytest.mark.parametrize("seed", range(6))
def test_independent_scans_under_any_policies_end_with_exact_sums_within_the_limit(
    tmp_path, used_byte_counts, caplog, seed
):
    def run_retrain(slot):
        generator = random.Random(f"{seed} {slot}")
        open_slots(pipeline, {slot: MODELS[slot]}, {slot: generator.randrange(2)})
        for _ in range(3):
            indices = generator.sample(list(sources), generator.randint(6, len(sources)))
            if (policy := generator.choice(POLICIES)) is MemoryPolicy.STREAM:
                pipeline.set_policy(policy, slot=slot)
            else:
                set_anchor(pipeline, slot, policy)
            pipeline.allocate_splits({index: sources[index] for index in indices}, MODELS[slot], ["hour"], slot)
            loss, *_ = sum_scan(pipeline, pipeline.start_scan(indices, slot=slot), MODELS[slot])
            assert loss == pytest.approx(sum(losses[index][slot][0] for index in indices), rel=1e-9)
        pipeline.close_slot(slot)

    sources, pipeline = write_sources(tmp_path, [2000, 500, 6000] * 4), create_pipeline(6 * 10**6)
    losses = [scan_together(create_pipeline(), {0: source}, MODELS) for source in sources.values()]
    used_byte_counts.clear()
    with ThreadPoolExecutor(len(MODELS)) as executor:
        list(executor.map(run_retrain, MODELS))

    # The summaries of a chunk exist beside its tiles until the last model has made its own.
    assert max(used_byte_counts) <= 7 * 10**6 and "exceeding memory_limit" not in caplog.text
