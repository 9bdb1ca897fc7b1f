"""The first retrains after an upgrade from a release whose checkpoints have no review."""

import zlib

import pytest

from detnewton.formats.codec import encode_value
from detnewton.formats.split_table import ShardRecord, SplitRecord, StoredSplitTable
from detnewton.formats.splits import SplitSize
from detnewton.legacy.gate_baseline import convert_checkpoint
from tests.validation.site_hours import SITES, build_hour
from tests.validation.trainer import Trainer, summarize_rows


def encode_checkpoint(format_version, hours):
    """`hours` are those of its window, newest first."""
    baseline = {"click_rate": 0.155, "site_click_rates": dict.fromkeys(SITES, 0.155), "normalized_entropy": 0.87}
    checkpoint = {"format_version": format_version, "gate_baseline": baseline | {"effective_click_count": 2000}}
    if format_version == 1:
        shards = [{"site": site, "training_row_count": rows.row_count} for site, rows in hours[0].splits.items()]
        return encode_value(checkpoint | {"settings": {"label": "label"}, "shards": shards})
    shards = [ShardRecord(age, "shard", SplitSize(), True, "", True) for age in range(len(hours))]
    splits = [
        SplitRecord(age, None, summary=summarize_rows(rows), site=site)
        for age, hour in enumerate(hours)
        for site, rows in hour.splits.items()
    ]
    checkpoint |= {
        "optimizer": {"settings": {"label": "label"}},
        "snapshots": [f"hour-{hour.number}" for hour in hours],
        "split_table": zlib.compress(encode_value(StoredSplitTable(shards, splits))),
        "included_splits": list(range(len(splits))),
    }
    return encode_value(checkpoint)


@pytest.mark.parametrize("format_version", [1, 2])
def test_the_sites_of_the_last_hour_are_required(format_version):
    trainer = Trainer()
    trainer.baseline = convert_checkpoint(encode_checkpoint(format_version, [build_hour(0)]))
    assert "site 'south' has no rows" in trainer.run_retrain([build_hour(1, sites=SITES[:3])]).violations[0]
    assert trainer.run_retrain([build_hour(2)]).violations == []


@pytest.mark.parametrize("format_version", [1, 2])
@pytest.mark.parametrize("label", ["label", "conversion"])
def test_the_baseline_holds_only_for_its_label(format_version, label):
    trainer = Trainer(label=label)
    trainer.baseline = convert_checkpoint(encode_checkpoint(format_version, [build_hour(0)]))
    assert bool(trainer.run_retrain([build_hour(1, intercept=-4.0)]).violations) == (label == "label")


def test_the_hours_of_the_last_window_are_judged_again():
    trainer, hours = Trainer(window=5), [build_hour(0, intercept=-4.0), build_hour(1), build_hour(2)]
    trainer.baseline = convert_checkpoint(encode_checkpoint(2, hours[::-1]))
    result = trainer.run_retrain([*hours, build_hour(3)])
    assert (result.violations, result.model.older_snapshots) == ([], ["hour-2", "hour-1"])
