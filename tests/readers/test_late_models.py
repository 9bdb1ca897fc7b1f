"""Models that start one after another, each with features that the earlier ones lack."""

import gc

import pytest

from testing.known_issues import check_expectation, expect_known_issue
from tests.readers.shared_scans import (
    MODELS,
    check_results,
    create_pipeline,
    measure_reads,
    scan_together,
    write_sources,
)


@pytest.fixture
def loaded_pipeline(tmp_path):
    sources, pipeline = write_sources(tmp_path, [70_000, 30_000]), create_pipeline()
    for slot in MODELS:
        scan_together(pipeline, sources, {slot: MODELS[slot]})
    return pipeline, sources


def test_late_models_with_further_features_have_exact_sums_and_counted_memory(loaded_pipeline):
    pipeline, sources = loaded_pipeline
    read_count = measure_reads(pipeline, sources)
    check_results(pipeline, sources, MODELS, scan_together(pipeline, sources, MODELS))
    assert measure_reads(pipeline, sources) == read_count < 2.7
    gc.collect()
    assert pipeline._cache.used_byte_count == pipeline._state.count_allocated_bytes()


@expect_known_issue("a later model with a further feature reads and stores all of its features again")
def test_late_models_read_only_the_columns_that_are_not_in_memory(loaded_pipeline):
    pipeline, sources = loaded_pipeline
    read_count = measure_reads(pipeline, sources)
    stored_count = len({rows.stored for split in pipeline._state.splits for rows in split.cached.chunks.values()})
    check_expectation(read_count < 1.2 and stored_count == len(sources), (read_count, stored_count))
