# Listings ignored an address range in `NO_PROXY`

Found by a model that wrote none of the code, testing the fixes of the readers. Signed listings went to a proxy that the
reads bypassed, and failed.

**Cause.** urllib compares only names.

**Fix.** The listing applies ranges and `ALL_PROXY`, as obstore does. botocore's HTTP session was rejected: it has no ranges
either, and takes one bundle of certificates instead of adding to the system's.

**Test.** `tests/readers/test_object_store.py::test_listing_bypasses_the_proxy_for_an_address_range`

**Cost.** None.
