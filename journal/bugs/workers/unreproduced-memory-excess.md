# Workers of an earlier release exceeded their limit by 1.2 GB (not reproduced)

**Found by** [a run on 24 machines](../../measurements/pool-on-real-machines.md).

**Symptom.** Workers with a limit of 6,027 MiB reached 7,272 MiB, or were killed.

**Cause.** Unknown for that run. An excess of up to 1,004 MB under a limit of the same size was later [reproduced after takeovers, and fell to 185 MB](../../decisions/memory-after-a-takeover.md).
Loads also [passed the limit after a timeout](load-exceeds-memory-limit-after-timeout.md). That these explain it is inferred.

**Fix.** None of its own. The run has not been repeated.

**Test.** None of its own.
