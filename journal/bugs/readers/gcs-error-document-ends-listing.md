# An error document with status 200 ended a GCS listing

Found by a model that wrote none of the code, testing the object stores on a mock.

**Symptom.** After such a response for the second page, `evaluate` reported on 50,000 of 60,000 rows, with exit status 0. Status 404 also ended the listing.

**Cause.** Arrow and obstore take any page without a continuation token for the last, and neither shows the response.

**Fix.** After a listing, one request of the XML API asks for the objects after its last entry. One directory's files are also compared between the two APIs.
If a non-empty object is omitted, the directory is listed again, and a second omission is an outage. If the second listing has that object, it is accepted,
so that a directory that keeps growing can be listed.

**Rejected.** A client that validates each page, as [for S3](../workers/s3-error-document-ends-listing.md), needs Google's access tokens, which no dependency exposes.

**Tests.** In `tests/datasets/test_cloud_stores.py`: `test_gcs_listing_page_with_an_error_document_is_an_outage`,
`test_gcs_directory_is_listed_again_after_an_error_document` and `test_gcs_directory_that_keeps_growing_is_listed`. The mock that first showed the bug lists
no objects in its XML API, so that case still fails with it, and passes with a copy that lists them and applies `start-after`. The emulator needed the same addition.

**Cost.** One more request for each listing (time not measured). Real GCS was not tried.

**Open.** By the code, the listing is still cut if the check also gets an error document, if the second listing is cut at a later page than the first, or with
an identity federation's credential file, which obstore cannot read. Azure's listing has no such check.
