"""The text of a file's fingerprint: `BYTES:HASH`, then `:LABEL_NAME_HASH:LABEL_HASH` if the file was sampled."""

import xxhash


def format_fingerprint(byte_count: int, content_hash: str, label: str = "", label_hash: str = "") -> str:
    suffix = f":{xxhash.xxh32_hexdigest(label.encode())}:{label_hash}" if label_hash else ""
    return f"{byte_count}:{content_hash}{suffix}"


def get_byte_count(fingerprint: str) -> int:
    return int(fingerprint.partition(":")[0])


def is_same_content(first: str, second: str) -> bool:
    """The label hashes are compared only if they are of the same column: a manifest may name another."""
    first_fields, second_fields = first.split(":"), second.split(":")
    return first == second or (first_fields[:2] == second_fields[:2] and first_fields[2:3] != second_fields[2:3])
