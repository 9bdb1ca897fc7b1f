# One S3 key with `//` kept every window pending

Found by a model that wrote none of the code, testing the readers. With a stray `data//README.md`, `train --window 2`
never ended.

**Cause.** obstore refuses a whole page that has a key which it cannot address, and the refusal counted as an outage.

**Fix.** [The listing client](s3-error-document-ends-listing.md) returns every key. One with an empty component, `.`,
`..` or a control character is skipped if it is a marker, documentation, below a hidden directory or outside every
snapshot. Otherwise it may hold rows, and its snapshot is invalid, with a message that names the key.

**Test.** `tests/readers/test_object_store.py`: `test_unreadable_key_is_an_error_only_if_it_may_hold_rows_of_the_snapshot`.

**Cost.** None was measured. Data under such a key still cannot be read.
