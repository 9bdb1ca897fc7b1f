# A reset in the body of an S3 listing was not retried

Found by a model that wrote none of the code, testing the readers. After one reset, `train`, `evaluate` and `manifest`
exited with status 2.

**Cause.** obstore repeats a listing only up to its headers. The commands took every unavailable listing for bad input.

**Fix.** [The listing client](s3-error-document-ends-listing.md) repeats a page after any failure of the connection or
of the body, with the limits of the other requests. `translate_path_errors` makes only an absent or forbidden path bad
input.

**Test.** `tests/readers/test_object_store.py`: the truncated page in
`test_invalid_page_with_status_200_is_requested_again_and_never_ends_the_listing`, and
`test_absent_prefix_or_bucket_is_bad_input`.

**Cost.** A lasting outage exits with status 1 instead of 2.
