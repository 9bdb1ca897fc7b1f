# A GCS object with `Content-Encoding: gzip` was cut at its compressed size

Found by a model that wrote none of the code, testing tables and readers.

**Symptom.** `train` used 2,303 of 5,000 rows of a CSV object, with coverage 1.0, on a loopback server with GCS's decompressive transcoding.
Real GCS was not tried.

**Cause.** GCS lists the stored size, but sends the decompressed bytes and ignores `Range`.

**Fix.** Every read from GCS checks the metadata that Arrow has already fetched, and refuses such an object with the cause. Downloads pass
an `InputError` on, instead of reporting an outage.

**Test.** `test_gcs_object_that_the_server_would_decompress_is_refused`.

**Cost.** Such objects must be uploaded again. No request is added.
