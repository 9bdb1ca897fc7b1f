# A GCS endpoint without the XML API could not be listed

Found by a model that wrote none of the code, testing the fixes of GCS listings. Release 0.5.0 could list it recursively.

**Cause.** The new [check of a listing's end](gcs-error-document-ends-listing.md) needs that API, and status 501 was an outage.

**Fix.** If that API has never answered and returns 400, 404, 405 or 501, the directory is listed recursively until two listings agree. After 405 or 501 it is not asked again.
A first version also fell back after a 404 for a later page, which hid a cut listing; an existing test showed it.

**Test.** `test_gcs_endpoint_without_the_xml_api_is_listed` in `tests/datasets/test_cloud_stores.py`.

**Cost.** Two recursive listings on such an endpoint. Not measured.

**A stub of that API.** Requiring a known object in each check then refused an emulator whose XML API lists every bucket as empty. Taking any empty answer for a stub
accepted error documents again, which obstore reports alike. So for an overridden endpoint, one plain request shows which of the two it is
(`test_gcs_endpoint_whose_xml_api_lists_nothing_is_listed`).
