# `replica replace --address` failed with `tls = false`

Found by a model that wrote none of the code, testing the operator's tools. The command exited with status 2.

**Cause.** The new API URL always had the scheme `https`, which the configuration then refuses.

**Fix.** It keeps the scheme of the former URL. The etcd peer URL stays `https`. There is no cost.

**Test.** `test_replica_replace_keeps_the_api_url_scheme` in `tests/cli/test_deployment.py`.
