# A client was stranded once all its replicas had been replaced

It was a known issue of release 0.5.0: workers and relays learned the URLs of added replicas, and clients did not.

**Cause.** A client had only the URLs that it was created with.

**Fix.** Over TLS, each successful response to an authorized request lists the current replicas. A client keeps those that it was not given, and tries them once the given ones
have all failed. It learns only `https` URLs, only with `ca_file` and only from a replica that it reaches under that replica's own URL, so its token goes to no certificate of another CA, and a client behind a proxy
waits for no unreachable address.

**Test.** `tests/client/test_added_replicas.py`. The former expected failure used plain HTTP, where no CA vouches for a URL, so it was replaced by the same steps over TLS, with a write and a follower.

**Cost.** About 30 bytes for each replica in each response. A client that was given one replica no longer fails when that one does. One that sends no request during the whole replacement is still stranded:
`test_client_that_is_idle_during_a_replacement_reaches_the_added_replica` is an expected failure.
