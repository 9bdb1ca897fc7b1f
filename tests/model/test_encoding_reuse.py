"""A retrain loads with the previous model's encoding, and profiles its files only if their rows contradict it."""

import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from scipy.special import expit

from detnewton.datasets.snapshots import find_files
from detnewton.datasets.synthetic.files import write_snapshot
from detnewton.datasets.synthetic.spec import FileLayout, Layout, ShardSizes, SyntheticSpec
from detnewton.errors import MissingIndicatorError
from detnewton.formats.settings import DataSettings
from detnewton.formats.splits import FileEntry, Split
from detnewton.loading.chunks import summarize_split
from detnewton.loading.profiling import profile_split
from detnewton.loading.split_reader import SplitReader, SplitSource
from detnewton.numerics.tile_memory import TileMemory
from detnewton.objective.encoding_reuse import explain_contradiction, merge_evidence
from detnewton.objective.origins import assign_origins
from detnewton.objective.profile import ProfileSum, concentrate_profiles
from tests.model.training import compute_encoded_gap, publish_snapshot, run_single_replica, write_frames

NAMES = ["price", "site", "slot", "age"]
SETTINGS = {"missing": "indicator", "categorical": ("site", "slot")}
ROW_COUNT = 3000


def build_frames(seed):
    generator = np.random.default_rng(seed)

    def build_frame():
        frame = pd.DataFrame(
            {
                "price": 1e9 + generator.normal(size=ROW_COUNT),
                "site": generator.choice(["news", "shop", "sport"], ROW_COUNT),
                "slot": generator.integers(1, 4, ROW_COUNT),
                "age": generator.normal(40, 10, ROW_COUNT),
            }
        )
        labels = generator.random(ROW_COUNT) < expit(frame["price"] - 1e9 - 0.5 * frame["slot"])
        return frame.assign(price=frame["price"].mask(generator.random(ROW_COUNT) < 0.2), label=labels)

    return [build_frame() for _ in range(3)]


def set_cells(frames, column, value, row_count):
    """Spread the cells over the files, from the last one."""
    for index in range(row_count):
        frames[-1 - index % len(frames)].loc[index, column] = value
    return frames


def replace_site(frames, remaining_row_count):
    return set_cells([frame.replace("shop", "news") for frame in frames], "site", "shop", remaining_row_count)


def shift_prices(frames, distance):
    """The outlier makes the standard deviation far larger than `distance`."""
    return set_cells([frame.assign(price=frame["price"] + distance) for frame in frames], "price", 0.0, 1)


CHANGES = {
    "new null": lambda frames: set_cells(frames, "age", None, 1),
    "absent column": lambda frames: [*frames[:2], frames[2].drop(columns="age")],
    "vanished nulls": lambda frames: [frame.fillna(1e9) for frame in frames],
    "new category": lambda frames: set_cells(frames, "site", "games", 5),
    "new missing category": lambda frames: set_cells(frames, "site", None, 1),
    "rare category": lambda frames: replace_site(frames, 4),
    "vanished category": lambda frames: replace_site(frames, 0),
    "distant origin": lambda frames: shift_prices(frames, 100),
}
HARMLESS_CHANGES = {
    "none": lambda frames: frames,
    "one null": lambda frames: set_cells(
        [frame.fillna(1e9 + frame["age"] / 10 - 4) for frame in frames], "price", None, 1
    ),
    "few values": lambda frames: [frame.assign(price=frame["price"].where(frame.index % 10 == 0)) for frame in frames],
    "five rows of a category": lambda frames: replace_site(frames, 5),
    "near origin": lambda frames: shift_prices(frames, 3),
    "absent column with an indicator": lambda frames: [*frames[:2], frames[2].drop(columns="price")],
}


def list_splits(directory):
    files = find_files(str(directory))
    return [(file, Split(FileEntry(0, "shard", file.path, file.size, True))) for file in files]


def profile_files(directory, sketched_names=None):
    settings = DataSettings(**SETTINGS)
    return [profile_split(*item, settings, NAMES, sketched_names=sketched_names) for item in list_splits(directory)]


def build_encoding(profiles, previous_encoding=None, names=NAMES):
    total = ProfileSum()
    for profile in profiles:
        total.add_profile(profile)
    return assign_origins(total.build_encoding(names, allows_missing=True), total.sketches, previous_encoding)


def is_confirmed_by_loading(directory, encoding, settings=SETTINGS):
    summaries = []
    for file, split in list_splits(directory):
        source = SplitSource(split, (file,), "", 0, False)
        reader = SplitReader(source, DataSettings(**settings), sorted(encoding.list_feature_names()), encoding)
        try:
            chunks = [reader.load_chunk(chunk, TileMemory(), 1, lambda _: None) for chunk in reader.read_chunks(2**18)]
        except MissingIndicatorError:
            return False
        summaries.append(summarize_split([summary for _, summary in chunks]))
    items, row_counts = [item.encoding_evidence for item in summaries], [item.training_row_count for item in summaries]
    return not explain_contradiction(encoding, merge_evidence(items, row_counts))


@pytest.mark.parametrize("change", CHANGES | HARMLESS_CHANGES)
def test_loading_confirms_an_encoding_exactly_if_a_profile_keeps_it(tmp_path, change):
    write_frames(tmp_path / "old", build_frames(0))
    write_frames(tmp_path / "new", (CHANGES | HARMLESS_CHANGES)[change](build_frames(1)))
    encoding = build_encoding(profile_files(tmp_path / "old"))
    is_kept = build_encoding(profile_files(tmp_path / "new"), encoding) == encoding
    assert is_confirmed_by_loading(tmp_path / "new", encoding) == is_kept == (change in HARMLESS_CHANGES)


def profile_numbers(directory, names, previous_encoding=None):
    profiles = [profile_split(*item, DataSettings(missing="indicator"), names) for item in list_splits(directory)]
    return build_encoding(profiles, previous_encoding, names)


@pytest.mark.parametrize("layout", Layout)
def test_next_generated_hour_confirms_the_encoding(tmp_path, layout):
    """The origin of a heavy-tailed count is near its mean, which is far above its median."""
    fields = {"shard_count": 8, "rows_per_shard": 3000, "feature_count": 200, "sizes": ShardSizes.ZIPF, "seed": 31}
    for hour in range(2):
        spec = SyntheticSpec(layout=layout, file_layout=FileLayout.SPARK_NULLS, site_count=4, hour=hour, **fields)
        write_snapshot(spec, tmp_path / str(hour))
    encoding = profile_numbers(tmp_path / "0", spec.get_feature_names())
    assert is_confirmed_by_loading(tmp_path / "1", encoding, {"missing": "indicator"})


DISTRIBUTIONS = {
    "log-normal": lambda generator, _: generator.lognormal(0, 2, ROW_COUNT),
    "Pareto": lambda generator, _: generator.pareto(1, ROW_COUNT),
    "balanced flag": lambda generator, _: generator.integers(0, 2, ROW_COUNT),
    "mostly zero": lambda generator, _: generator.poisson(0.3, ROW_COUNT) * generator.exponential(size=ROW_COUNT),
    "constant": lambda _generator, _: np.full(ROW_COUNT, 0.1),
    "sentinel": lambda generator, _: (1.8e9 + generator.uniform(0, 3600, ROW_COUNT)) * (np.arange(ROW_COUNT) % 4 > 0),
    "sorted": lambda generator, file_index: file_index + generator.random(ROW_COUNT),
    "currencies": lambda generator, file_index: generator.lognormal(size=ROW_COUNT) * 150 ** (file_index % 3),
    "one file": lambda generator, file_index: np.where(file_index == 3, generator.normal(50, 1, ROW_COUNT), np.nan),
    "empty": lambda _generator, _: np.full(ROW_COUNT, np.nan),
}


@pytest.mark.parametrize("name", DISTRIBUTIONS)
def test_origin_holds_in_further_hours_of_the_same_distribution(tmp_path, name):
    generator = np.random.default_rng(0)
    for hour in range(4):
        frames = [pd.DataFrame({"x": DISTRIBUTIONS[name](generator, index), "label": 0}) for index in range(8)]
        write_frames(tmp_path / str(hour), [frame.assign(x=frame["x"].mask(frame.index % 7 == 0)) for frame in frames])
    encoding = profile_numbers(tmp_path / "0", ["x"])
    assert all(is_confirmed_by_loading(tmp_path / hour, encoding, {"missing": "indicator"}) for hour in "123")


def test_partial_profile_reads_only_columns_with_nulls_and_the_requested_ones(tmp_path):
    write_frames(tmp_path / "hour", build_frames(0))
    partial_profiles, full_profiles = profile_files(tmp_path / "hour", []), profile_files(tmp_path / "hour")
    assert {(*item.sketches, *item.complete_columns) for item in partial_profiles} == {
        ("price", "price", "site", "slot")
    }
    assert build_encoding(partial_profiles) == build_encoding(full_profiles)
    assert profile_files(tmp_path / "hour", ["age"]) == full_profiles


def test_concentrated_profiles_have_the_same_sizes_and_encoding(tmp_path):
    write_frames(tmp_path / "hour", set_cells(build_frames(0), "site", "games", 5))
    profiles = profile_files(tmp_path / "hour")
    concentrated = concentrate_profiles(dict(enumerate(profiles))).values()
    assert [(item.size.row_count, bool(item.sketches)) for item in concentrated] == [
        (ROW_COUNT, index == 0) for index in range(3)
    ]
    assert build_encoding(concentrated) == build_encoding(profiles)


def write_hour_with_nan(directory, frames):
    """Store each missing number as NaN, which a footer does not count."""
    write_frames(directory, frames)
    for frame, path in zip(frames, sorted(directory.glob("*.parquet")), strict=True):
        pq.write_table(pa.table({name: pa.array(frame[name].to_numpy(), from_pandas=False) for name in frame}), path)


def test_cluster_gives_each_changed_hour_the_encoding_of_a_full_profile(tmp_path):
    """Each change is followed by an ordinary hour, which undoes it."""
    ordinary_hour = write_frames, HARMLESS_CHANGES["none"]
    changed_hours = [
        *((write_frames, change) for change in CHANGES.values()),
        (write_hour_with_nan, CHANGES["new null"]),
    ]
    encoding = None
    (tmp_path / "data").mkdir()
    with run_single_replica(tmp_path, "--workers", 2) as cluster:
        for hour, (write_hour, change) in enumerate(item for other in changed_hours for item in (ordinary_hour, other)):
            write_hour(directory := tmp_path / "data" / f"hour-{hour}", frames := change(build_frames(hour)))
            model, _ = publish_snapshot(cluster, directory.name, gate=False)
            encoding = build_encoding(profile_files(directory), encoding)
            assert model.feature_names == encoding.list_feature_names(), hour
            origins, expected = ([column.origin or 0 for column in item.columns] for item in (model.encoding, encoding))
            assert origins == pytest.approx(expected, rel=1e-12), hour
            assert compute_encoded_gap(model, frames, tmp_path) <= 1e-8


@pytest.mark.parametrize("options", [{}, {"window": 2, "holdout_fraction": 0.2, "where": "age > 30"}])
def test_unchanged_warm_hour_is_read_once(tmp_path, options):
    """Only `age` is not profiled, so a profile would read most of the bytes again."""
    read_ratios = []
    (tmp_path / "data").mkdir()
    with run_single_replica(tmp_path, "--workers", 1) as cluster:
        for hour in range(3):
            frame = pd.concat(item for index in range(10) for item in build_frames(10 * hour + index))
            write_frames(directory := tmp_path / "data" / f"hour-{hour}", [frame.assign(price=frame["price"] - 1e9)])
            _, status = publish_snapshot(cluster, directory.name, **options)
            read_byte_count = sum(cluster.client.get_round(status.rounds[0].version).read_byte_counts.values())
            read_ratios.append(read_byte_count / sum(path.stat().st_size for path in directory.iterdir()))
    assert read_ratios[0] - 0.3 > max(read_ratios[1:]), read_ratios
    lines = [line for line in (tmp_path / "state" / "nodes.log").read_text().splitlines() if "profiling the" in line]
    assert lines and all("no earlier model has an encoding" in line for line in lines)


def test_category_too_rare_for_a_feature_is_trained_as_other(tmp_path):
    """The workers refuse its split while the encoding is provisional, and must accept it once a profile keeps that."""
    hours = (
        build_frames(0),
        set_cells(build_frames(1), "site", "games", 4),
        set_cells(build_frames(2), "site", "games", 4),
    )
    for hour, frames in enumerate(hours):
        write_frames(tmp_path / "data" / f"hour-{hour}", frames)
    with run_single_replica(tmp_path, "--workers", 2) as cluster:
        first, *later_models = (publish_snapshot(cluster, f"hour-{hour}", gate=False)[0] for hour in range(3))
    for model, frames in zip(later_models, hours[1:], strict=True):
        assert model.encoding == first.encoding and model.coverage == 1
        assert compute_encoded_gap(model, frames, tmp_path) <= 1e-8
