"""Writers that know which of their files are final. Each `write_hour` yields after every change that a reader can see.

A file's size identifies it, or in a table its row count, so the oracle needs none of the product's keys.
"""

import itertools
import os
import shutil
from collections import defaultdict
from pathlib import Path

import pyarrow as pa
from deltalake import write_deltalake
from pyiceberg.expressions import EqualTo

from testing.object_store import BUCKET
from testing.snapshot_files import write_stated_time
from testing.tables import create_iceberg_table, create_rows
from tests.control.schedule_world import MIDNIGHT, compute_unix_time

LABEL_MARKER = "_LABELS_FINAL"
RECURRING_PATTERNS = "hour=%H", "latest"
SHARD_COUNT = 2


class Writer:
    def __init__(self, directory, case, generator):
        self.directory, self.case, self.generator = directory, case, generator
        self.final_sizes = defaultdict(list)
        """By hour: every file that the finished hour has. None stands for one that is never written."""
        self._sizes = itertools.count(1)

    def create_sizes(self, hour, is_final):
        sizes = [next(self._sizes) for _ in range(SHARD_COUNT)]
        self.final_sizes[hour] += sizes * is_final
        return sizes


class DirectoryWriter(Writer):
    """One job for each site and hour. A job with a `label_marker` runs twice, first with provisional labels."""

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.sites = ["east", "west"] if self.case.root.startswith("site") else [""]
        self._times = itertools.count(MIDNIGHT)
        self._commits_each_task = self.generator.random() < 0.5
        for site in self.sites:
            self._get_root(site).mkdir(parents=True, exist_ok=True)

    def get_settings(self):
        if self.case.root == "site_roots":
            return {"site_roots": {site: str(self._get_root(site)) for site in self.sites}}
        return {"root": str(self.directory), "site_partition": "site" if self.sites[0] else None}

    def write_hour(self, hour, name, is_missed):
        """In a missed hour, one job does not run, or does not add the final labels."""
        self._times = itertools.count(compute_unix_time(hour))
        groups = [[site] for site in self.sites] if self.case.root == "site_roots" else [self.sites]
        jobs = [self._run_job(hour, name, sites) for sites in groups]
        if is_missed:
            self.final_sizes[hour].append(None)
            job = jobs.pop(self.generator.randrange(len(jobs)))
            if self.case.marker == LABEL_MARKER and self.generator.random() < 0.5:
                jobs.append(itertools.takewhile(lambda step: step != "provisional", job))
        while jobs:
            job = self.generator.choice(jobs)
            for _ in range(self.generator.choice([1, 100])):
                if next(job, "finished") == "finished":
                    jobs.remove(job)
                    break
                yield

    def _get_root(self, site):
        return self.directory / site if self.case.root == "site_roots" else self.directory

    def _write_file(self, path, size=0):
        path.parent.mkdir(parents=True, exist_ok=True)
        time = next(self._times)
        path.write_bytes(f"{time}".encode().ljust(100 + size))
        os.utime(path, (time, time))

    def _run_job(self, hour, name, sites):
        """The manifest is deleted first, because it has no hashes that would show the next files to be others."""
        (self._get_root(sites[0]) / name / "_manifest.json").unlink(missing_ok=True)
        if self.case.marker == LABEL_MARKER:
            yield from self._write_files(hour, name, sites, "_SUCCESS", is_final=False)
            yield "provisional"
            yield from self._write_files(hour, name, sites, "_SUCCESS", is_final=True)
        else:
            yield from self._write_files(hour, name, sites, self.case.marker, is_final=True)
        if self.case.pattern in RECURRING_PATTERNS:
            write_stated_time(self._get_root(sites[0]) / name, compute_unix_time(hour))
            yield
        if self.case.marker == LABEL_MARKER:
            self._write_file(self._get_root(sites[0]) / name / LABEL_MARKER)
            yield

    def _write_files(self, hour, name, sites, marker, is_final):
        root, completion = self._get_root(sites[0]), self.case.completion
        sizes = {
            Path(name, f"site={site}" if self.case.root == "site_partition" else "", f"part-{index}.parquet"): size
            for site in sites
            for index, size in enumerate(self.create_sizes(hour, is_final))
        }
        if completion == "marker":
            if self.generator.random() < 0.5:  # Otherwise the previous cycle's marker stays during the rewrite.
                (root / name / marker).unlink(missing_ok=True)
            for path, size in sizes.items():
                self._write_file(root / path, size)
                yield
            self._write_file(root / name / marker)
        elif completion == "job-commit" and self._commits_each_task and self.case.root != "s3":
            (root / "_temporary/0/_temporary").mkdir(parents=True)
            for path, size in sizes.items():
                self._write_file(root / path, size)
                yield
            shutil.rmtree(root / "_temporary")
        else:
            staging = root / ("_temporary" if completion == "parent-marker" else ".spark-staging-1")
            for path, size in sizes.items():
                self._write_file(staging / "0" / path, size)
            yield
            for path in sizes:
                (root / path).parent.mkdir(parents=True, exist_ok=True)
                (staging / "0" / path).replace(root / path)
                if completion == "parent-marker" and self.generator.random() < 0.5:
                    self._write_file(root / marker)  # An overlapping job has committed.
                yield
            shutil.rmtree(staging)
            if completion == "parent-marker":
                self._write_file(root / marker)
        yield

    def is_final(self, hour, snapshot):
        return {entry.byte_count - 100 for entry in snapshot.listed_files} == set(self.final_sizes[hour])


class BucketWriter(DirectoryWriter):
    """Repeats each change of the directory in a bucket."""

    def __init__(self, *arguments, client, uri):
        super().__init__(*arguments)
        self._client, self._uri, self._uploaded = client, uri, {}
        client.put_object(Bucket=BUCKET, Key=f"{self.directory.name}/README.md", Body=b"")  # It creates the root.

    def get_settings(self):
        return {"root": self._uri}

    def write_hour(self, *arguments):
        for _ in super().write_hour(*arguments):
            paths = sorted(filter(Path.is_file, self.directory.rglob("*")), key=lambda path: path.stat().st_mtime)
            contents = {str(path.relative_to(self.directory.parent)): path.read_bytes() for path in paths}
            for key, content in contents.items():
                if self._uploaded.get(key) != content:
                    self._client.put_object(Bucket=BUCKET, Key=key, Body=content)
            for key in self._uploaded.keys() - contents.keys():
                self._client.delete_object(Bucket=BUCKET, Key=key)
            self._uploaded = contents
            yield


class TableWriter(Writer):
    """A stream commits each file of an hour, and a batch job all of them at once."""

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.directory.mkdir()
        self._table = create_iceberg_table(self.directory) if self.case.root == "iceberg" else None
        self._root = Path(self._table.location().removeprefix("file://")) if self._table else self.directory
        self._commit_rows(0, self.create_sizes(0, is_final=True), is_overwrite=False)
        if self.case.marker == LABEL_MARKER:
            self._write_marker(0)

    def get_settings(self):
        return {"root": str(self._root)}

    def write_hour(self, hour, _name, is_missed):
        has_labels = self.case.marker == LABEL_MARKER
        if is_missed:
            self.final_sizes[hour].append(None)
        if has_labels or not is_missed:
            sizes = self.create_sizes(hour, is_final=not has_labels)
            for batch in [sizes] if self.case.completion == "job-commit" else [[size] for size in sizes]:
                self._commit_rows(hour, batch, is_overwrite=False)
                yield
        if has_labels and not is_missed:
            self._commit_rows(hour, self.create_sizes(hour, is_final=True), is_overwrite=True)
            yield
        if not is_missed and (has_labels or self.case.completion != "job-commit"):
            self._write_marker(hour)
            yield

    def is_final(self, hour, snapshot):
        row_count = sum(shard.size.row_count for shard in snapshot.shards)
        return None not in self.final_sizes[hour] and row_count == sum(self.final_sizes[hour])

    def _commit_rows(self, hour, sizes, is_overwrite):
        rows = pa.concat_tables(create_rows(hour, 0, size) for size in sizes)
        if self._table:
            if is_overwrite:
                self._table.overwrite(rows, EqualTo("hour", hour))
            else:
                self._table.append(rows)
            (self._root / "metadata/version-hint.text").write_text(self._table.metadata_location.rpartition("/")[2])
        else:
            options = {"mode": "overwrite", "predicate": f"hour = {hour}"} if is_overwrite else {"mode": "append"}
            write_deltalake(self._root, rows, partition_by=["hour"], **options)

    def _write_marker(self, hour):
        (self._root / ("data" if self._table else "") / f"hour={hour}" / self.case.marker).touch()
