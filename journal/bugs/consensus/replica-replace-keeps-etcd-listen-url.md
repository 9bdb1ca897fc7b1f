# `replica replace --address` keeps `etcd_listen_url`

**Found by** a model that wrote none of the code, testing moves of replicas.

**Symptom.** The moved replica still bound the former port, and answered 503 for the 45 s of the test. The command had not named the setting.

**Cause.** It replaces only the two advertised URLs.

**Fix.** A host or port of `etcd_listen_url` or `listen_host` that equals the advertised one changes with it. A wildcard or loopback host
stays, as does a part whose advertised value is unchanged. Another interface of the former machine, or a mapping of the former port, does
not determine the new value, so the command requires `--etcd-listen-url` or `--listen-host`.

| Rejected | Why |
|---|---|
| Naming the setting in a message, which was the first fix | The command succeeded with a configuration that did not work |
| Deleting the setting | Behind NAT, the advertised IP address cannot be bound |
| Binding all interfaces | It exposes a member that the operator has restricted, and does not solve a mapped port |

Replicas often share a value such as `https://0.0.0.0:7401`, so each edit is parsed to check that it has changed the named replica.

**Tests.** `test_replica_replace_derives_the_listen_address` and `test_replica_replace_requires_a_listen_address_that_it_cannot_derive`
in `tests/cli/test_deployment.py` succeed `test_replica_replace_names_the_unchanged_etcd_listen_url`.
