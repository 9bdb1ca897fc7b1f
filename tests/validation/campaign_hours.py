"""Seeded hours with a campaign id, as files in a cluster's data root."""

import numpy as np
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet as pq
from scipy.special import expit


def generate_columns(seed, row_count):
    generator = np.random.default_rng(seed)
    columns = dict(zip(["x", "price", "prior", "noise"], generator.normal(size=(4, row_count)), strict=True))
    columns["campaign"] = generator.integers(0, 100, row_count)
    margins = columns["x"] + columns["price"] + columns["prior"] + np.sin(columns["campaign"]) - 2
    return columns | {"price": columns["price"] + 3, "label": (generator.random(row_count) < expit(margins)) * 1}


def write_hour(cluster, hour, columns, suffix="parquet"):
    (directory := cluster.data_directory / f"hour-{hour}").mkdir()
    write_table, table = pq.write_table if suffix == "parquet" else pyarrow.csv.write_csv, pa.table(columns)
    for index, part in enumerate([table[:300], table[300:]]):
        write_table(part, directory / f"part-{index}.{suffix}")
    (directory / "_SUCCESS").touch()


def count_read_bytes(client, status):
    return sum(sum(client.get_round(item.version).read_byte_counts.values()) for item in status.rounds)
