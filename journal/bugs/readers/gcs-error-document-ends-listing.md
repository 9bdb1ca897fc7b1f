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

## Error documents in the check

Tests on the mock showed that the listing was still cut if the check also got an error document, if the second listing was cut at a later page, at its first page, beside a name with `//`,
or with an identity federation's credential file, which obstore cannot read.

**Fix.** The check starts before the last listed object, so an empty response is a failure. The second listing must have every object that the check found. An absent directory is checked too.
Where obstore cannot check, the listing is repeated until two end at the same object. A mock whose XML API lists no objects is therefore an outage.

**Tests.** `test_gcs_listing_is_complete_or_fails_wherever_error_documents_cut_it` and `test_gcs_listing_fails_if_its_check_gets_an_error_document_too`.

**Cost.** One more request for an absent directory, and for one whose last entry is a subdirectory. Not measured.

**Open.** Where obstore cannot check, two consecutive listings that are cut at the same page pass: Arrow returns exactly what it returns for the shorter directory. [Azure's listing](azure-error-document-ends-listing.md) has a similar limit.
`test_gcs_listing_without_the_xml_api_is_complete_or_fails_if_it_is_always_cut_at_one_page` is an expected failure.
