"""The blobs that hold the control state: named opaque documents, and the root that lists those of one commit.

Each blob starts with a line that holds the sequence number of the commit that wrote it. No later commit can therefore
write the same blob, and one that a confirmed root omits is garbage whatever commits are in flight.
"""

import re
from collections.abc import Mapping
from contextlib import suppress

import msgspec
from msgspec.structs import replace

from detnewton.formats.codec import compute_digest
from detnewton.storage.blobs.files import Digest, Document, decode_document
from detnewton.storage.blobs.store import BlobDirectory
from detnewton.storage.consensus.store import Writes
from detnewton.storage.errors import CorruptFileError
from detnewton.storage.log.head import Head

_HEADER_PATTERN = re.compile(rb"detnewton-(root|document) ([0-9]+)\n")
_MAX_HEADER_BYTES = 64


class Root(Document, frozen=True, kw_only=True):
    head: Head = Head()
    """The commit that it belongs to, without `root_digest` and `collection_count`."""
    documents: dict[str, Digest] = {}  # noqa: RUF012


def get_blob_content(blob: bytes) -> bytes:
    return blob.partition(b"\n")[2]


def decode_root(blob: bytes) -> Root:
    return decode_document(get_blob_content(blob), Root, "the root of the documents")


def build_document_blobs(head: Head, parent: Root, writes: Writes) -> tuple[Head, dict[str, bytes]]:
    """Apply `writes` to the documents of `parent`. Return `head` with its `root_digest`, and the new blobs."""
    blobs: dict[str, bytes] = {}

    def add_blob(kind: str, content: bytes) -> str:
        blob = f"detnewton-{kind} {head.sequence_number}\n".encode() + content
        blobs[digest := compute_digest(blob)] = blob
        return digest

    documents = dict(parent.documents)
    for name, content in writes.items():
        if content is None:
            documents.pop(name, None)
        else:
            documents[name] = add_blob("document", content)
    root = Root(head=replace(head, root_digest=None, collection_count=0), documents=documents)
    return replace(head, root_digest=add_blob("root", msgspec.json.encode(root))), blobs


def collect_document_digests(head: Head, root: Root) -> set[str]:
    """Return the digests of `root`, which is that of `head`, and of its documents."""
    return {*filter(None, [head.root_digest]), *root.documents.values()}


def select_written_until(blobs: BlobDirectory, digests: set[str], sequence_number: int) -> set[str]:
    """Return the roots and documents among `digests` that a commit up to `sequence_number` wrote."""
    return {digest for digest, header in _read_headers(blobs, digests).items() if int(header[2]) <= sequence_number}


def find_heads(blobs: BlobDirectory) -> list[Head]:
    """Return the heads of the intact roots, oldest first. Some may be unconfirmed."""
    heads = []
    for digest, header in _read_headers(blobs, blobs.list_digests() if blobs.path.is_dir() else set()).items():
        with suppress(CorruptFileError):
            if header[1] == b"root":
                heads.append(replace(decode_root(blobs.read_blob(digest)).head, root_digest=digest))
    return sorted(heads, key=lambda head: head.sequence_number)


def _read_headers(blobs: BlobDirectory, digests: set[str]) -> Mapping[str, re.Match[bytes]]:
    headers = {}
    for digest in digests:
        with suppress(OSError), blobs.get_path(digest).open("rb") as file:
            if header := _HEADER_PATTERN.match(file.read(_MAX_HEADER_BYTES)):
                headers[digest] = header
    return headers
