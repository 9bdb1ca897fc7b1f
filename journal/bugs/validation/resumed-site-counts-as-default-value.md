# After a site was resumed, healthy hours were rejected for a default value (open)

**Found by** the scenario `suspend_lost_site` of `make faults FAULT_OPTIONS="--clusters 0 --seed 43"`. It failed in 6 of 10 runs, in 5 of 9 at `5eeca016`, and in 5 of 10 in release 0.5.0, there once for another reason.

**Symptom.** Hours after the resumption were rejected: "column 'x3' has a default value: it is 12.035 in 3% of the rows, unlike in other snapshots".

**Cause** (inferred). The resumed site has a frequent value of that column, which the hours of the suspension lack.

**Not tried.** No fix was attempted, and no deterministic test shows it yet.
