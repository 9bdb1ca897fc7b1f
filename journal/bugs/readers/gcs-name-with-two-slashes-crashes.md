# A hidden GCS object with two slashes in its name ended a listing with a traceback

Found by a model that wrote none of the code, testing the fixes of GCS listings.

**Symptom.** `evaluate` raised `ValueError` beside `_logs//a.txt`. 0.5.0 ignored that object.

**Cause.** The new check of a listing's end passes its last name to obstore, which cannot represent an empty path component.

**Fix.** A listing whose check meets such a name is [repeated instead](gcs-error-document-ends-listing.md#error-documents-in-the-check).

**Test.** `test_gcs_listing_may_end_with_a_hidden_name_that_has_two_slashes` in `tests/datasets/test_cloud_stores.py`.

**Cost.** Two more listings.
