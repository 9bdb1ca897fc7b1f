"""The PySpark job of `benchmarks.spark_output`. It writes DIRECTORY/clicks/dt=*/hour=* and DIRECTORY/types/*."""

import itertools
import sys

from pyspark.ml.feature import VectorAssembler
from pyspark.sql import SparkSession

CODECS = ["none", "snappy", "gzip", "zstd", "lz4", "lz4_raw"]
EXPRESSIONS = {
    "boolean": "rand() < 0.3",
    "byte": "cast(rand() * 255 - 128 as byte)",
    "short": "cast(rand() * 65535 - 32768 as short)",
    "int": "cast(randn() * 1e8 as int)",
    "count": "cast(rand() * 9 as int)",
    "long": "cast(randn() * 1e13 as long)",
    "float": "cast(randn() as float)",
    "double": "randn()",
    "rounded": "round(randn(), 1)",
    "late_distinct": "if(id % 75000 < 30000, 1.5D, randn())",
    "decimal9": "cast(randn() as decimal(9, 2))",
    "decimal18": "cast(randn() as decimal(18, 6))",
    "decimal30": "cast(randn() as decimal(30, 6))",
}


def build_frame(session, row_count, partition_count, has_nulls):
    columns = [f"{value} as x_{name}" for name, value in EXPRESSIONS.items()]
    columns += [f"if(rand() < 0.0001, null, {value}) as null_{name}" for name, value in EXPRESSIONS.items()] * has_nulls
    columns += [f"if(rand() < 1e-99, null, {value}) as optional_{name}" for name, value in EXPRESSIONS.items()]
    columns += [f"if(rand() < 0.4, randn(), 0) as element{index}" for index in range(6)]
    columns += ["array(randn(), randn()) as list", "if(id % 3 = 0, 'east', 'west') as region"]
    frame = session.range(row_count, numPartitions=partition_count).selectExpr(*columns)
    elements = [f"element{index}" for index in range(6)]
    frame = VectorAssembler(inputCols=elements, outputCol="vector").transform(frame)
    return frame.selectExpr("*", "int(rand() < 1 / (1 + exp(2 - x_float - element0))) as label").drop(*elements)


def main(directory):
    builder = SparkSession.builder.master("local[2]").config("spark.ui.enabled", "false")
    session = builder.config("spark.driver.host", "127.0.0.1").getOrCreate()
    for hour in range(5):
        writer = build_frame(session, 100_000 + 5000 * hour, 3 + 2 * hour, False).write.partitionBy("region")
        writer.parquet(f"{directory}/clicks/dt=2027-03-01/hour={hour:02}")
    frame = build_frame(session, 75_000, 1, True).drop("region")
    for codec, version in itertools.product(CODECS, ["v1", "v2"]):
        options = {
            "parquet.writer.version": version,
            "parquet.block.size": 2**23,
            "parquet.dictionary.page.size": 2**16,
        }
        frame.write.options(**options).parquet(f"{directory}/types/{codec}-{version}", compression=codec)


if __name__ == "__main__":
    main(sys.argv[1])
