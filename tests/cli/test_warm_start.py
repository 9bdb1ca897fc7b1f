"""What `detnewton retrain --warm-start` sends to a cluster that lacks the model's coefficient file."""

from unittest.mock import Mock

import msgspec
import numpy as np

from detnewton import Client
from detnewton.cli import build_parser
from detnewton.cli.commands import retrain
from detnewton.client.failover import ReplicaPool
from detnewton.model.encoding import Encoding, IdColumn, IdField, InputColumn
from testing.known_issues import check_expectation, expect_known_issue
from testing.models import build_model

ID_COUNT = 10_000


@expect_known_issue("a request only names the coefficient file")
def test_warm_start_sends_the_id_coefficients(tmp_path, monkeypatch):
    encoding = Encoding(columns=(InputColumn("x"),), id_fields=(IdField("ad", (IdColumn("ad"),)),))
    model = build_model(feature_names=["x"], coefficients=[5.0], encoding=encoding, format_version=2)
    ids = np.arange(1, ID_COUNT + 1, dtype=np.uint64), np.random.default_rng(0).normal(size=ID_COUNT)
    model.add_ids({"ad": ids}, l2=1.0).save(path := tmp_path / "model.json")
    bodies = []

    def record_write(_pool, _method, _path, body=None, _query=None):
        bodies.append(msgspec.json.encode(body, enc_hook=np.ndarray.tolist))
        return Mock()

    monkeypatch.setattr(ReplicaPool, "write", record_write)
    arguments = build_parser("retrain").parse_args(["retrain", "hour-1", "--warm-start", str(path)])

    retrain._submit_retrain(Client("http://127.0.0.1:1", "token"), arguments)

    assert b"initial_model" in bodies[-1]
    check_expectation((byte_count := sum(map(len, bodies))) >= 4 * ID_COUNT, byte_count)
