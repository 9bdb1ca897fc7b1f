"""Parts without a format suffix, their file lists, and other formats under the name of a CSV file."""

import bz2
import gzip
import io
import json
import lzma
import tarfile
import zipfile

import pyarrow as pa
import pyarrow.orc
import pytest

from detnewton.datasets.listing import DataLocation, list_snapshot_files, locate_file
from detnewton.datasets.snapshots import find_files
from detnewton.errors import InputError
from detnewton.formats.settings import DETECTED_DIALECT
from detnewton.readers.errors import translate_read_errors
from detnewton.readers.tables import count_rows
from testing.commands import run_command
from testing.loading import load_shard
from tests.datasets.rows import assert_optimal, encode_table, generate_table, train_model, write_files

UUID = "4005733d-a830-4323-8291-8866de98b582"
TABLE = generate_table(0, 50)
CSV, PARQUET = encode_table(TABLE, "csv"), encode_table(TABLE)
PART_NAMES = {
    "redshift": "clicks_000{}_part_00",
    "serial-redshift": "clicks00{}",
    "flink": f"part-{UUID}-{{}}",
    "hive": "00000{}_0",
    "hadoop": "part-r-0000{}",
    "athena": f"20270108_101500_0000{{}}_x7k2p_{UUID}",
    "bigquery": "export-00000000000{}",
    "beam": "output-0000{}-of-00002",
    "firehose": f"clicks-1-2027-01-08-10-15-0{{}}-{UUID[:-1]}f",
}


@pytest.mark.parametrize("template", PART_NAMES.values(), ids=PART_NAMES)
@pytest.mark.parametrize(("suffix", "content"), [("", CSV), ("", PARQUET), (".gz", gzip.compress(CSV))], ids=len)
def test_format_of_parts_comes_from_their_content(tmp_path, template, suffix, content):
    write_files(tmp_path / "hour", {template.format(index) + suffix: content for index in range(2)})
    listed = list_snapshot_files(location := DataLocation(str(tmp_path)), "hour")
    files = [*listed.values(), *(locate_file(location, "hour", entry) for entry in listed)]
    files += find_files(files[0].path)
    assert [(count_rows(f, DETECTED_DIALECT), f.is_splittable) for f in files] == [(50, content == PARQUET)] * 5


def test_corrupt_part_does_not_change_the_format_of_the_others(tmp_path):
    write_files(tmp_path, {"part-0-0": bytes(2 * len(PARQUET)), "part-0-1": PARQUET})
    assert count_rows(find_files(str(tmp_path))[1], DETECTED_DIALECT) == 50


def test_large_text_parts_are_trained_with_a_manifest(tmp_path):
    table = generate_table(0).append_column("note", pa.array(["x" * 15_000] * 600))
    hour = write_files(tmp_path / "hour", {f"part-{UUID}-0": encode_table(table, "csv")})
    assert run_command("manifest", hour, "--write").returncode == 0
    assert_optimal(train_model(tmp_path, hour, "--exclude", "note"), table.columns[:2], table["label"])


@pytest.mark.parametrize("name", ["0001_part_00", "001", "0001_part_00.gz"])
def test_absent_part_of_a_redshift_manifest_is_refused(tmp_path, name):
    entries = [{"url": f"s3://bucket/export-1/{item}"} for item in ("0000_part_00", name)]
    write_files(tmp_path, {"0000_part_00": CSV, name: CSV, "manifest": json.dumps({"entries": entries}).encode()})
    assert len(find_files(str(tmp_path))) == 2
    (tmp_path / name).unlink()
    with pytest.raises(InputError, match=f"{name} is absent"):
        find_files(str(tmp_path))


@pytest.mark.parametrize("partition", ["", "hour=1/"])
def test_files_in_the_marker_of_an_s3a_committer_must_be_present(tmp_path, partition):
    names = [f"{partition}part-{index}.parquet" for index in range(3)]
    marker = {"committer": "magic", "filenames": [f"/clicks/{name}" for name in names[:2]]}
    write_files(tmp_path, dict.fromkeys(names, PARQUET) | {"_SUCCESS": json.dumps(marker).encode()})
    assert len(find_files(str(tmp_path / partition))) == 3
    (tmp_path / names[1]).unlink()
    with pytest.raises(InputError, match=r"part-1\.parquet is absent"):
        find_files(str(tmp_path / partition))


def encode_archive(kind):
    sink = io.BytesIO()
    if kind == "ORC":
        pyarrow.orc.write_table(TABLE, sink)
    elif kind == "ZIP":
        with zipfile.ZipFile(sink, "w") as archive:
            archive.writestr("a.csv", CSV)
    else:
        with tarfile.open(fileobj=sink, mode="w") as archive:
            archive.addfile(tarfile.TarInfo("a.csv"))
    return sink.getvalue()


OTHER_FORMATS = [
    ("gzip", gzip.compress(CSV)),
    ("bzip2", bz2.compress(CSV)),
    ("xz", lzma.compress(CSV)),
    ("Zstandard", pa.compress(CSV, "zstd", asbytes=True)),
    ("LZ4", pa.compress(CSV, "lz4", asbytes=True)),
    *((kind, encode_archive(kind)) for kind in ("ZIP", "tar", "ORC")),
    ("Parquet", PARQUET),
    ("Arrow", encode_table(TABLE, "arrow")),
    ("JSON", b'{"a": 1, "label": 0}\n'),
    ("LIBSVM", b"+1 1:0.5 7:1e-3\n-1 2:1\n"),
    ("LIBSVM", b"# Generated file\n0\n1 qid:3 4:.5\r\n"),
    ("Vowpal Wabbit", b"1 |user age:0.3 de |ad id=7\n-1 |user fr |ad id=8\n"),
    ("Vowpal Wabbit", b"-1 2.0 'tag| price:.23 sqft:.25\n"),
    ("Vowpal Wabbit", b"0 | 1:0.5 2:3\n"),
]


@pytest.mark.parametrize(("expected", "content"), OTHER_FORMATS, ids=[name for name, _ in OTHER_FORMATS])
def test_other_format_is_named(tmp_path, expected, content):
    write_files(tmp_path, {"a.csv": content, "b.txt.gz": gzip.compress(content)})
    for file in find_files(str(tmp_path)):
        with pytest.raises(InputError, match=f"not CSV text, but .*{expected}"), translate_read_errors(file.path):
            count_rows(file, DETECTED_DIALECT)


@pytest.mark.parametrize("start", ["ORCID", "PAR1", "BZh9", "2027 10:15\na", "2027 |Report\na"])
def test_csv_that_starts_like_another_format_is_read(tmp_path, start):
    (tmp_path / "shard.csv").write_text(f"{start},b,label\n1,2,0\n3,4,1\n")
    assert load_shard(tmp_path).features.tolist() == [[1, 2], [3, 4]]


@pytest.mark.parametrize("row", ["1|0.5|de", "1 | 0.5 | de", "1 | de | 0.5"])
def test_rows_with_pipes_and_no_header_are_not_vowpal_wabbit(tmp_path, row):
    (tmp_path / "shard.csv").write_text(f"{row}\n" * 3)
    with pytest.raises(InputError, match="no header"):
        load_shard(tmp_path)
