import numpy as np

from detnewton.numerics.ids.block import IdBlock, gather_cells
from detnewton.numerics.ids.dictionary import IdDictionary


def test_gather_cells_joins_a_field_that_is_a_list_in_only_some_parts():
    scalar = IdBlock(IdDictionary(), np.uint32([4, 0, 6]))
    vector = IdBlock(scalar.dictionary, np.uint32([1, 2, 3]), np.array([0, 1, 1, 3]), np.float32([7, 8, 9]))
    parts = [[scalar, scalar], [scalar, vector], [scalar, vector]]
    fields = gather_cells(parts, [np.array([0, 2]), np.zeros(0, np.int64), np.array([1, 2])])
    assert [array.tolist() for array in fields[0]] == [[4, 6, 0, 6], [], []]
    assert [array.tolist() for array in fields[1]] == [[4, 6, 2, 3], [0, 1, 2, 2, 4], [1, 1, 8, 9]]
