# A lost quorum raised the alert that advises a restore

**Found by.** A model that wrote none of the code, testing alerts under faults.

**Symptom.** With two of three replicas stopped, the condition of `DetnewtonNoModel` held. Its runbook said to restore a backup,
which would have lost every later version.

**Cause.** The rule counted `detnewton_ready` samples of value 0, and a replica that is not ready exports no version.

**Fix.** The rule needs a ready replica, and `detnewton_ready` is 1 only if the same scrape confirmed the stored state. The
summary names the model `default`. The runbook advises a restore only if that model had a version and every data directory was
emptied.

**Test.** `the quorum is lost for more than 70 minutes` in `deploy/alerts.test.yml`.

**Cost.** None.
