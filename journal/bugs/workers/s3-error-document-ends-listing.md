# An error document with status 200 ended an S3 listing

Found by a model that wrote none of the code, testing the readers. When a proxy answered the request for a second page
with status 200 and an `<Error>` body, 83% of the rows were published with coverage 1.

**Cause.** obstore decodes any XML document as a page, and takes one without a continuation token for the last. Its
interface does not show the response, so no check could be added around it.

**Fix.** `readers/stores/s3_listing.py` sends ListObjectsV2 itself, signed by botocore. A page must be a well-formed
`ListBucketResult`, state `IsTruncated`, have a new token if it is truncated, and hold only keys with the prefix. Any
other page is requested again, and then fails the listing. botocore's own client was not used, because it needs [0.11 s
of CPU time for a page](../../decisions/object-store-client.md).

**Test.** `tests/readers/test_object_store.py`:
`test_invalid_page_with_status_200_is_requested_again_and_never_ends_the_listing` and
`test_listing_that_repeats_its_token_ends`.

**Cost.** Decoding a page of 1,000 keys takes 12 ms of CPU time, mostly under the GIL (mean of 50). Each page opens a
new connection, which adds two round trips with TLS; that was not measured. The listing was run against MinIO and moto
over HTTP, and not against AWS.
