# On a replica link below 1 MiB/s, an id model's upload ended every term

**Found by** a model that wrote none of the code, with 0.5 MB/s between the replicas and a million ids. No round was saved in 200 s, and each leader resigned after about 42 s.

**Cause.** The timeouts limited a whole upload or download, and the receiver's limited each MiB, although bytes kept arriving.

**Fix.** Each sent chunk restarts the sender's timeout. A download and the receiver of an upload time out only when no byte arrives.

**Test.** `tests/storage/test_slow_links.py`.

**Cost.** A slow transfer delays the commits behind it for as long as it makes progress. The bytes in the socket's buffers must still arrive within one timeout, which is
`transfer_timeout_seconds` plus 1 s for each MiB of the upload.
