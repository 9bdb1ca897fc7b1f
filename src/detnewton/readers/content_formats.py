"""What a file's first bytes show about its format."""

import re
from contextlib import suppress
from functools import lru_cache
from operator import attrgetter

from msgspec.structs import replace

from detnewton.errors import DetnewtonError
from detnewton.readers.errors import translate_read_errors
from detnewton.readers.names import FileFormat, has_compression_suffix, is_part_name
from detnewton.readers.stores.data_file import DataFile, Directory

MAGIC_FORMATS = {b"PAR1": FileFormat.PARQUET, b"ARRO": FileFormat.ARROW, b"\xff\xff\xff\xff": FileFormat.ARROW}

_PROBED_FILE_COUNT = 3
_CONVERSION_ADVICE = "convert it to Parquet, or to CSV with a header"
_NUMBER = rb"[-+]?(?:\d+(?:\.\d*)?|\.\d+)(?:[eE][-+]?\d+)?"
_CODEC_SIGNATURES = {
    rb"\x1f\x8b": ("gzip", ".gz"),
    rb"BZh[1-9]1AY&SY": ("bzip2", ".bz2"),
    rb"\x28\xb5\x2f\xfd": ("Zstandard", ".zst"),
    rb"\x04\x22\x4d\x18": ("LZ4", ".lz4"),
}
_ARCHIVE_SIGNATURES = {
    rb"\xfd7zXZ\x00": "xz",
    rb"PK\x03\x04": "ZIP, as an Excel workbook is",
    rb"7z\xbc\xaf": "7-Zip",
    rb"\xff\x06\x00\x00sNaPpY|\x82SNAPPY": "Snappy",
    rb"\x89LZO": "LZO",
    rb"\x78\x9c": "zlib",
}
_DESCRIPTIONS = {
    **{
        signature: f"compressed with {codec}: decompress it, or give it a name that ends in .csv{suffix}"
        for signature, (codec, suffix) in _CODEC_SIGNATURES.items()
    },
    **{signature: f"compressed with {codec}: decompress it" for signature, codec in _ARCHIVE_SIGNATURES.items()},
    rb"(?s:.{257})ustar(?:\x00|  \x00)": "a tar archive: extract its files",
    rb"PAR1\x15": "Parquet: give it a name that ends in .parquet",
    rb"ARROW1\x00|\xff\xff\xff\xff": "Arrow: give it a name that ends in .arrow",
    rb"Obj\x01": f"Avro: {_CONVERSION_ADVICE}",
    rb"ORC[\x00-\x08\x0a-\x1f\x80-\xff]|ORC(?s:..)\x00": f"ORC: {_CONVERSION_ADVICE}",
}
_LINE_FORMATS = {
    rb"%b(?: qid:\d+)?[ \t]+\d+:%b(?:\s|\Z)" % (_NUMBER, _NUMBER): "LIBSVM",
    rb"%b(?: +%b){0,2} +(?:[^\s|,]+ ?)?\|(?:[^\s|]| [^\s|:]+[: ][^\s|])" % (_NUMBER, _NUMBER): "Vowpal Wabbit",
    rb'\[?\s*\{\s*"[^"]*"\s*:': "JSON",
}
_COMPARED_LINE_COUNT = 8
"""One line alone may be the title of a CSV file."""


def describe_other_format(sample: bytes) -> str | None:
    """Return the format and the remedy if `sample`, the start of a supposed CSV file, has another known format."""
    for signature, description in _DESCRIPTIONS.items():
        if re.match(signature, sample):
            return description
    lines = sample.split(b"\n", _COMPARED_LINE_COUNT)[:-1] or [sample]
    lines = [line for line in lines if not re.fullmatch(rb"#.*|(?:%b)?\s*" % _NUMBER, line)]
    for pattern, name in _LINE_FORMATS.items():
        if lines and all(re.match(pattern, line) for line in lines):
            return f"in the {name} format: {_CONVERSION_ADVICE}"
    return None


def resolve_part_formats(entries: Directory) -> Directory:
    """Return the files of one directory that satisfy `is_part_name`, as Parquet if the largest are, and else as CSV.

    A few files decide, so that neither does each one cost a request, nor a corrupt one invalidate the others.
    """
    parts = {name: file for name, file in entries.items() if file and is_part_name(name)}
    uncompressed = (file for name, file in parts.items() if file.size and not has_compression_suffix(name))
    has_text = False
    for file in sorted(uncompressed, key=attrgetter("size"), reverse=True)[:_PROBED_FILE_COUNT]:
        # Whoever loads an unreadable file reports the cause. A coordinator may be allowed only to list.
        with suppress(DetnewtonError):
            if not (has_text := _starts_with_text(file)):
                break
    return {
        name: replace(file, format=FileFormat.CSV if has_text or has_compression_suffix(name) else FileFormat.PARQUET)
        for name, file in parts.items()
    }


@lru_cache(maxsize=4096)
def _starts_with_text(file: DataFile) -> bool:
    """A remote file needs two such responses, because a corrupt one would make Parquet pass for text."""
    with translate_read_errors(f"file {file.path}"):
        magics = (b"".join(file.read_blocks(0, min(file.size, 4))) for _ in range(1 if file.is_local else 2))
        return b"PAR1" not in magics
