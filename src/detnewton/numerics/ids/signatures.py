"""The id kernels of each module. An argument is written as its NumPy type code and its axis count."""

RATIO_BITS = 20
"""A node's record of an id is a uint32: the coarse column, then the ratio in fixed point with this many bits."""
SHARE_BITS = 8
"""A link of an id is a uint32: the index of its parent, then the code of its share in this many bits."""
MAX_RATIO_CODE, MAX_SHARE_CODE = 2**RATIO_BITS - 1, 2**SHARE_BITS - 1
LANE_COUNT = 256
"""The independent partial sums of a reproducible dot product."""
INTERLEAVED_SUM_COUNT = 4
"""The partial sums of a coarse column. With one, consecutive ids would wait for each other's stores."""

ID_KERNELS = {
    "numerics.ids.row_kernels": {
        "evaluate_rows": "l1 l2 B1 d1 d2 d2 d1 f1 d2",
        "add_squared_norms": "l1 l1 d1 d1 d1",
        "select_rows": "d1 d0 d1 d1 l1 l1",
        "measure_extremes": "l1 l1 f1 d1 i1",
        "add_id_margins": "l2",
        "add_id_products": "l2 ?0 d1",
        "count_votes": "l2 i1 i1 d1",
        "take_slots": "l2 l1 l1 I2",
        "gather_slots": "f1 i1 d1",
        "scatter_slots": "d1 d0 i1 d1",
    },
    "numerics.ids.coarse_kernels": {
        "transform_rows": "I1 l1 f1 i1 I1 I1 I1 I1 I1 f1 H1 f1",
        "regress_rows": "I1 l1 f1 i1 f1 f1",
        "accumulate_coarse_hessian": "I2 H1 f1 l0 d1 d2 I2 d2 d1",
        "pack_products": "d2 d2 d1",
        "factorize_rows": "d2 d1 l0 l0",
        "eliminate_rows": "d2 l0 l0 l0 l0",
        "solve_factored": "d1 d1",
    },
    "numerics.ids.node_kernels": {
        "eliminate_curvatures": "I1 d1 d1 d0 d1 d1",
        "restrict_node": "d1 I1 I1 d1 I1 d1 d1 d2",
        "pull_links": "I1 d1 d1",
        "prolong_node": "d1 I1 f1 d1 d1 d1",
        "sum_overlaps": "I1 f1 d2",
    },
    "numerics.ids.vector_kernels": {
        "dot_differences": "l1 d1 d2",
        "add_differences": "l1 d1 d1",
        "move_point": "f1 d1 d0 d0 f1",
        "pack_sparse": "d1 L1 f1 d1",
        "add_sparse": "L1 f1 d1",
        "pack_remainders": "L1 f1 I1 d1 d1 B1",
        "add_remainders": "L1 I1 d1 B1 d1",
        "merge_votes": "l1 i1 d1 i1 d1",
    },
    "numerics.ids.hash_kernels": {"hash_texts": "B1 l1 l1 L1 ?1", "hash_integers": "L1 l0 L1"},
    "readers.parquet.kernels.id_pages": {"decode_id_chunks": "l2 l1 L2 L1 I1 l1", "expand_slots": "L1 I1 L1 I1 L1"},
    "numerics.ids.search_kernels": {"search_keys": "I1 l1 L1 L1 f1 L2 f2"},
    "numerics.ids.key_kernels": {
        "insert_keys": "L1 I1 L1 l1 I1",
        "find_keys": "L1 I1 L1 I1",
        "rehash_keys": "L1 I1",
        "copy_matches": "L1 f1 L1 f1",
        "merge_counts": "L1 f1 f1 L1 f1 f1 L1 f1 f1 l1",
    },
}
