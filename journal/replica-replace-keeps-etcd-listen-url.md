# `replica replace --address` keeps `etcd_listen_url` (partly open)

**Found by** a model that wrote none of the code, testing moves of replicas.

**Symptom.** The moved replica still bound the former port, and answered 503 for the 45 s of the test. The command had not named the setting.

**Cause.** It replaces only the two advertised URLs.

**Fix.** The command names the setting. It cannot derive it: behind NAT or a proxy, the bound address does not follow from the advertised one.

**Test.** `test_replica_replace_names_the_unchanged_etcd_listen_url` in `tests/cli/test_deployment.py`.

**Cost.** None.
