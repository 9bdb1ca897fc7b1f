# A throttled listing undid a revert

A model that wrote none of the code found it, testing object storage. A repeated request got another id while LIST requests
failed, and replaced the reverted model.

**Cause.** The failed listing counted as an empty one, whose digest differs. See [the other
case](throttled-listing-with-manifest-omits-files.md).

**Fix.** A failed listing is an error unless access is denied, so it gives no id.

**Test.** `test_failed_listing_is_not_an_empty_one_unless_access_is_denied` in `tests/nodes/coordinator/test_listing_completeness.py`.

**Cost.** As in the other case.
