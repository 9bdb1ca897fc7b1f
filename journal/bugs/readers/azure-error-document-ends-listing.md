# An error document with status 200 ended an Azure listing (partly open)

**Found by** a model that suspected it from [the bug in GCS](gcs-error-document-ends-listing.md), and reproduced it with Azurite behind a proxy.

**Symptom.** With an XML error or an HTML page as the second page, the store listed 3 of 6 files, without an error. Status 404 was already an outage.

**Cause.** Arrow takes any page without a continuation marker for the last, and does not show the response.

**Fix.** Each listing is made twice. If the second lacks an entry of the first, a third replaces it. A directory that is being changed is never refused.

**Tests.** `test_listing_is_complete_after_one_error_document` in `tests/datasets/test_azure_faults.py`. The two tests after it are expected failures.

**Cost.** Twice the requests for each listing, or three times. The time was not measured. Real Azure was not tried.

**Open.** Two consecutive listings that are cut can pass: Arrow returns exactly what it returns for the shorter directory, so no repetition can tell them apart.
An empty page with status 200 aborts the process with `Failed to parse xml`, a C++ exception that Python cannot catch. Both need another client or another process. Two prototypes ran against the tests' loopback server, with pyarrow 27 and obstore 0.12.1:

| Prototype | Empty page | Error document | Why it was not kept |
|---|---|---|---|
| Arrow's listing in a child process | Only the child aborts | Still lists 1 of 2 files | A listing took 0.15 to 0.22 s, against 5 ms for both listings in the process |
| obstore's listing, with a SAS token | An exception | An exception | It would list with other code for credentials than the reads use, and no real account was available to compare them |

Neither removes the abort. Arrow's lookup of one absent file also sends a listing request, and aborted the process on an empty page too. A fix must therefore replace Arrow's Azure client as a whole, for which obstore is the candidate.
