# GCS and Azure on emulators

Both go through `pyarrow.fs`, and had never been run. `tests/datasets/test_cloud_stores.py` uses gcp-storage-emulator and Azurite on loopback, with
anonymous access and a SAS token. We expected them to work unchanged. They had six bugs:

| Store | Bug | Fix |
|---|---|---|
| GCS | Arrow's listing of one directory omits subdirectories without marker objects. A window of 2 was published with one hour's rows | See below |
| GCS | An absent directory was a plain `OSError`, like an outage | An empty listing is followed by a request for the directory |
| Azure | `manifest --write` crashed, because an account without a hierarchical namespace cannot rename | Object stores are written directly |
| Azure | The error of a failed read quoted the URL with its SAS token | Queries are removed from messages |
| Azure | A file that was corrected to the same size within one second kept its version, so its cached rows were trained on | A listing returns only after that second. Arrow lists no ETags |
| Azure | Status 403 was a plain `OSError` | It is a `PermissionError`, as on S3 |

A recursive listing has the subdirectories, but the check for table logs lists each parent of a partition, so every retrain would list the whole table.
obstore, which S3 already needs, lists the prefixes in one more request. It cannot parse the credential file of an identity federation (`external_account`), which Arrow can,
so only that case lists recursively.

obstore uses the XML API, to which the emulator answers 501. `testing/gcs_emulator.py` adds that listing, so its format there is our own reading.
Neither real service was tried, nor any authenticated GCS request.
