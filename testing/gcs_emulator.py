"""gcp-storage-emulator with the listing of the XML API, which it lacks. Arguments: HOST BUCKET PORT."""

import sys
from functools import partial
from http.server import HTTPServer
from urllib.parse import parse_qsl, urlsplit
from xml.sax.saxutils import escape

from gcp_storage_emulator.handlers.buckets import create_bucket
from gcp_storage_emulator.server import RequestHandler
from gcp_storage_emulator.storage import Storage


class ListingHandler(RequestHandler):
    def do_GET(self):
        query = dict(parse_qsl((url := urlsplit(self.path)).query))
        if "list-type" not in query:
            super().do_GET()
            return
        objects, prefixes = self.storage.get_file_list(url.path[1:], query.get("prefix"), query.get("delimiter"))
        items = "".join(f"<CommonPrefixes><Prefix>{escape(prefix)}</Prefix></CommonPrefixes>" for prefix in prefixes)
        items += "".join(
            f"<Contents><Key>{escape(item['name'])}</Key><Size>{item['size']}</Size>"
            "<LastModified>2027-01-01T00:00:00Z</LastModified></Contents>"
            for item in objects
            if item["name"] > query.get("start-after", "")
        )
        self.send_response(200)
        self.end_headers()
        self.wfile.write(f"<ListBucketResult>{items}</ListBucketResult>".encode())


if __name__ == "__main__":
    host, bucket, port = sys.argv[1:]
    create_bucket(bucket, storage := Storage(use_memory_fs=True))
    HTTPServer.request_queue_size = 128
    HTTPServer((host, int(port)), partial(ListingHandler, storage)).serve_forever()
