# An endpoint with a default port or capitals failed every listing

Found by a model that wrote none of the code, testing the fixes of the readers. `host:80` and `LocalHost` gave
SignatureDoesNotMatch.

**Cause.** botocore signs the normalized host, and urllib sent the URL's.

**Fix.** The URL is normalized before it is signed and sent.

**Test.** `tests/readers/test_object_store.py::test_listing_sends_the_host_that_botocore_signs`

**Cost.** None.
