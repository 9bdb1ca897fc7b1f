# The vector columns `V` and `v` had to have one length

Found by a model that wrote none of the code, testing the fixes of the readers. Their lengths were reported as a
contradiction.

**Cause.** Lengths were recorded by the name in lower case.

**Fix.** Columns whose names differ only in case are recorded by their exact names, which scoring looks up first.

**Test.** `tests/readers/test_vectors.py::test_vectors_whose_names_differ_in_case_have_their_own_lengths`

**Cost.** None.
