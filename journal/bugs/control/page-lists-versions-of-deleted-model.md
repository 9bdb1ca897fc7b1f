# `GET /v1/models?before=N` listed a deleted model's versions

**Found by** a model that wrote none of the code, reading it. With `before` at or below the deletion, the list had the versions that it omits without `before`.

**Cause.** The list ended at the deletion's entry, which a page that starts below it never meets.

**Fix.** For a model that has been deleted, the handler follows its publications back from the head. If its first version since the deletion is not below `before`, the list is empty.

**Test.** `test_no_page_lists_a_version_from_before_the_deletion` in `tests/cli/test_model_deletion.py`, for every `before` across two deletions.

**Cost.** A request with `before` reads the control state and, for a name that was once deleted, one entry for each later publication. Not measured.
