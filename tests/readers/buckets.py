"""An S3 bucket on loopback, which the fixture `bucket` provides."""

from detnewton.cache.pipeline import SplitSource
from detnewton.datasets.snapshots import find_files, get_snapshot_uri
from detnewton.formats.splits import FileEntry, Split
from testing.object_store import BUCKET, create_client, format_uri

SNAPSHOT = "2027-01-07T03:00"
CSV = b"x0,label\n1,0\n"
REQUEST_BYTES = 2**20


class VirtualClock:
    def __init__(self):
        self.time = 0.0

    def get_time(self):
        return self.time

    def sleep(self, seconds):
        self.time += seconds


class Bucket:
    def __init__(self, proxy, directory):
        self.proxy, self.directory, self.client = proxy, directory, create_client(proxy.upstream_port)
        self.root_uri = format_uri(proxy.server_port, "hourly")
        self.uri = get_snapshot_uri(self.root_uri, SNAPSHOT)
        self.client.create_bucket(Bucket=BUCKET)

    def put_objects(self, contents):
        for name, content in contents.items():
            self.client.put_object(Bucket=BUCKET, Key=f"hourly/{SNAPSHOT}/{name}", Body=content)

    def write_copies(self, name, content):
        """Return the local and the remote file."""
        (self.directory / name).parent.mkdir(parents=True, exist_ok=True)
        (self.directory / name).write_bytes(content)
        self.put_objects({name: content})
        copies = *find_files(str(self.directory / name)), *find_files(get_snapshot_uri(self.uri, name))
        self.proxy.pop_requests()
        return copies


def upload_source(remote_bucket, path):
    remote_bucket.put_objects({path.name: path.read_bytes()})
    (file,) = find_files(remote_bucket.uri)
    remote_bucket.proxy.pop_requests()
    return SplitSource(
        Split(FileEntry(0, "shard", path.name, file.size, file.is_splittable)), (file,), "hour", 0, False
    )
