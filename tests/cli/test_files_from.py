"""The list of `retrain --files-from`."""

import argparse
from unittest.mock import Mock

import pytest

from detnewton.cli.commands import retrain


@pytest.mark.parametrize("encoding", ["utf-8", "utf-8-sig"])
def test_byte_order_mark_is_no_part_of_the_first_path(tmp_path, encoding):
    (tmp_path / "list").write_bytes("a.parquet\r\nb.parquet\r\n".encode(encoding))
    retrain.configure_parser(parser := argparse.ArgumentParser())
    retrain._submit_retrain(client := Mock(), parser.parse_args(["hour-1", "--files-from", str(tmp_path / "list")]))
    assert client.submit_retrain.call_args.kwargs["files"] == ["a.parquet", "b.parquet"]
