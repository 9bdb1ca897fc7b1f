"""Writes small CSV files, and reads their cells."""

from detnewton.datasets.snapshots import find_files
from detnewton.formats.settings import CsvDialect
from detnewton.readers.tables import open_table


def write_file(directory, content, name="rows.csv"):
    (directory / name).write_bytes(content if isinstance(content, bytes) else content.encode())
    return find_files(str(directory / name))[0]


def read_texts(file, name, **dialect):
    spans = open_table(file, CsvDialect(**dialect)).read_spans([name])
    return [text for span in spans for text in next(span.read_columns([name])).to_pylist()]


def create_files(directory, *names):
    for name in names:
        (directory / name).parent.mkdir(parents=True, exist_ok=True)
        (directory / name).touch()


def write_rows(directory, *names):
    create_files(directory, *names)
    for name in names:
        (directory / name).write_text("x,label\n" + "1,0\n" * 20)
