# A table's log ignored the store's endpoint, authority and timeouts

Found by a model that wrote none of the code, testing tables and readers.

**Symptom.** On S3, a table behind a private certificate authority was refused, a Delta log was requested from `AWS_ENDPOINT_URL_S3` instead
of the URI's endpoint, a stalled request was retried after 30 s instead of 5 s, and a key with `%41` was not found.

**Cause.** `deltalake` and PyIceberg had clients of their own, which got only some of the settings.

**Fix.** Both logs are read through the store of the data files. The Delta replay, which already read every file action, now also takes the
version, the protocol and the schema, so the product no longer uses `deltalake`. PyIceberg gets a `FileIO` over the store, except with a
catalog.

A comparison with the earlier code on the 69 logs of delta-rs's test data showed one new refusal, of a first commit without a schema, which is
now accepted.

**Test.** `tests/readers/test_table_log_requests.py`. The timeout was checked with a stalling proxy before MinIO, and has no test of its
own.

**Cost.** A Delta table's files are replayed whenever it is opened. With a cached state, finding the latest version takes three metadata
requests and one for each new commit. Planning the next hour of 20,000 local files took 0.08 s instead of 0.06 s, in one run each.
