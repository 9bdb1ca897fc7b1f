# A silent Azure connection stalls its read for 60 s (open)

Found by a model that wrote none of the code, testing cloud stores.

**Symptom.** One download stopped halfway, while the endpoint answered all other requests. `train` took 63 s instead of 4 s, and then gave the model.
When a listing stopped, `evaluate` exited with status 1 after 60 s, with "Timeout waiting for socket to read" (seen once).

**Trigger.** The first report was of a connection that is closed within a body. But its proxy forwarded the header `Connection: keep-alive`, with which Python's
`http.server` keeps the connection open. With a real close, the download is repeated at once, and the same `train` takes 4 s. Only a silent connection stalls.

**Cause (inferred from the duration and the message).** The Azure client in Arrow waits for its socket timeout of 60 s. `AzureFileSystem` has no option for it,
and `_AzureStore` has no timeout of its own. S3's read timeout is 5 s.

**Not tried.** Reading Azure through obstore, as S3 is read, or abandoning a blocked call in another thread.

**Test.** `tests/datasets/test_azure_faults.py`. Its cases with a closed connection pass, and those with a silent one are expected failures.
