"""The id kernels of each module. An argument is written as its NumPy type code and its axis count."""

ID_KERNELS = {
    "hash_kernels": {"hash_texts": "B1 l1 l1 B1 L1 ?1", "hash_integers": "L1 l0 L1"},
    "key_kernels": {
        "insert_keys": "L1 I1 L1 l1 I1",
        "find_keys": "L1 I1 L1 I1",
        "rehash_keys": "L1 I1",
        "merge_counts": "L1 f1 f1 L1 f1 f1 L1 f1 f1 l1",
    },
}
