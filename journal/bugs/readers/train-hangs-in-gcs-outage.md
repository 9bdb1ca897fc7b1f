# `train` did not exit while GCS answered 503

Found by a model that wrote none of the code, testing tables and readers.

**Cause.** Arrow retries for 15 minutes, and the tests had passed `retry_limit_seconds` in their URIs.

**Fix.** The default is 16 s, as on S3. `train` then exited with status 1 after 20 s on a loopback server.

**Test.** `test_gcs_outage_ends_after_the_default_retry_limit` in `tests/datasets/test_cloud_stores.py`.

**Cost.** A longer outage is reported, and a cluster retries the read. Arrow's own timeouts still apply to a GCS or Azure endpoint that never answers.
A silent GCS endpoint took 120 s with a retry limit of 1 s. `test_silent_gcs_endpoint_fails_soon_after_the_retry_limit` is its expected failure, and [Azure has its own](silent-azure-connection-stalls-read.md).
