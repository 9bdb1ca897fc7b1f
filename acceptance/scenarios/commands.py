"""`train` and `predict` on wide data, on every file format and on invalid files."""

import json
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.csv
import pyarrow.feather
import pyarrow.parquet as pq
from scipy.special import expit

from acceptance.client import run_command
from acceptance.data import (
    Snapshot,
    build_table,
    compute_zipf_row_counts,
    generate_rows,
    replace_first_cell,
    write_table,
)
from acceptance.record import Exchange
from acceptance.session import Session


def train_model(session: Session, snapshot: Snapshot, *options: object, source: Path | None = None) -> Exchange:
    """Run `train`, and record the model that it wrote as an observation named `model`."""
    output_path = session.directory / f"{snapshot.name}.json"
    source = source or session.data_directory / snapshot.name
    exchange = run_command(session.record, "train", source, "--l2=1e-6", "--output", output_path, *options)
    if output_path.exists():
        session.record.add_observation("model", **{**json.loads(output_path.read_text()), "snapshot": snapshot.name})
    return exchange


def write_csv(table: pa.Table, path: Path) -> None:
    float64_schema = pa.schema([(name, pa.float64()) for name in table.column_names])
    pyarrow.csv.write_csv(table.cast(float64_schema), path.with_suffix(".csv"))


def rewrite_in_other_formats(session: Session, snapshot: Snapshot) -> None:
    """Store shards 1 to 3 as CSV, Arrow with boolean labels, and a Hive-style directory."""
    paths = [session.get_shard_path(snapshot, index) for index in (1, 2, 3)]
    csv_table, arrow_table, hive_table = (pq.read_table(path) for path in paths)
    for path in paths:
        path.unlink()
    label_index = csv_table.column_names.index("label")
    write_csv(csv_table, paths[0])
    arrow_table = arrow_table.set_column(label_index, "label", arrow_table["label"].cast(pa.bool_()))
    pyarrow.feather.write_feather(arrow_table.select(arrow_table.column_names[::-1]), paths[1].with_suffix(".arrow"))
    partition_directory = paths[2].with_suffix("") / "hour=03"
    partition_directory.mkdir(parents=True)
    write_table(hive_table.slice(0, 500), partition_directory / "part-0.parquet")
    write_table(hive_table.slice(500), partition_directory / "part-1.parquet")


def check_predictions(session: Session, snapshot: Snapshot) -> None:
    model_path, output_path = session.directory / f"{snapshot.name}.json", session.directory / "scores.parquet"
    arguments = [model_path, session.get_shard_path(snapshot, 0), "--output", output_path]
    run_command(session.record, "predict", *arguments).expect("predictions_match", 0)
    model, rows = json.loads(model_path.read_text()), generate_rows(snapshot, 0)
    expected = expit(rows.features @ model["coefficients"] + model["intercept"] + rows.offsets)
    is_equal = bool(np.allclose(pq.read_table(output_path)["probability"].to_numpy(), expected, rtol=1e-9, atol=0))
    session.record.add_observation("predictions", is_equal=is_equal).expect("predictions_match", is_equal=True)


def check_invalid_files(session: Session) -> None:
    cases = [("f2", float("nan")), ("f4", None), ("label", 3), ("weight", -1.0)]
    for index, (column, value) in enumerate(cases):
        snapshot = Snapshot(f"invalid-{index}", session.seed, 0, (4000, 4000, 100), mean_weights=(1.0, 1.0, 1.0))
        session.write_snapshot(snapshot, omitted_indices=[2])
        write_table(replace_first_cell(build_table(snapshot, 2), column, value), session.get_shard_path(snapshot, 2))
        train_model(session, snapshot, "--weight=weight").expect("exit_statuses", 2, ["part-02", column])


def check_signed_labels(session: Session) -> None:
    """A snapshot with -1/+1 labels is refused until all of its files have them. The second is a CSV file."""
    snapshot = session.write_snapshot(Snapshot("signed", session.seed, 4, (6000, 4000)))
    for index, (status, substrings) in enumerate([(2, ["both 0 and -1"]), (0, [])]):
        table = pq.read_table(path := session.get_shard_path(snapshot, index))
        labels = pa.array(2 * table["label"].to_numpy() - 1)
        table = table.set_column(table.column_names.index("label"), "label", labels)
        if index == 0:
            write_table(table, path)
        else:
            path.unlink()
            write_csv(table, path)
        train_model(session, snapshot).expect("exit_statuses", status, substrings)


def run_commands(session: Session) -> None:
    seed, row_counts = session.seed, compute_zipf_row_counts(5, 8000)
    wide = session.write_snapshot(Snapshot("wide", seed, 0, compute_zipf_row_counts(8, 12000), tuple(range(400))))
    state_options = ["--state-directory", session.state_directory]
    train_model(session, wide, *state_options).expect("exit_statuses", 0)
    run_command(session.record, "audit", *state_options).expect("audit_passes", 0)

    weights = (1.0, 3.0, 0.5, 1.0, 2.0)
    mixed = Snapshot("mixed", seed, 1, row_counts, mean_weights=weights, has_offset=True, negative_sampling_rate=0.1)
    rewrite_in_other_formats(session, session.write_snapshot(mixed))
    options = ["--weight=weight", "--offset=offset", "--negative-sampling-rate=0.1", "--standard-errors"]
    train_model(session, mixed, *options, "--replicas=3").expect("exit_statuses", 0)
    check_predictions(session, mixed)

    single = session.write_snapshot(Snapshot("single", seed, 2, (20000,), (12, 3, 0, 7, 1)))
    options = ["--workers=5", "--warm-start", session.directory / "wide.json"]
    train_model(session, single, *options, source=session.get_shard_path(single, 0)).expect("exit_statuses", 0)

    unconverged = session.write_snapshot(Snapshot("unconverged", seed, 3, row_counts))
    train_model(session, unconverged, "--max-rounds=2").expect("exit_statuses", 1)
    check_invalid_files(session)
    check_signed_labels(session)
