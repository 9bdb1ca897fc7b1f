"""The id kernels of each module. An argument is written as its NumPy type code and its axis count."""

ID_KERNELS = {
    "key_kernels": {
        "insert_keys": "L1 I1 L1 l1 I1",
        "find_keys": "L1 I1 L1 I1",
        "rehash_keys": "L1 I1",
        "merge_counts": "L1 f1 f1 L1 f1 f1 L1 f1 f1 l1",
    },
}
