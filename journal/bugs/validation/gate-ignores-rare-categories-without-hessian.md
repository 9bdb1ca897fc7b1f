# A lost Hessian hid that categories had become rare

A model found it while fixing other bugs of the [substitute](gate-substitute.md). With one flipped byte in the stored Hessian of the model in service,
an hour of 600 rows and 500 campaigns was published 10% worse.

**Cause.** The checkpoint's moments were loaded together with its Hessian, and omitted with it. The worth of merged categories needs only the moments.

**Fix.** The gate decodes the checkpoint by itself. The worth of an omitted column
[stays unknown](gate-publishes-exclusion-after-lost-hessian.md) without the Hessian. If the checkpoint is lost too, [the retrain is rejected](../backups/gate-passes-after-unreadable-checkpoint.md)
until one override.

**Test.** `test_the_gate_values_only_rare_categories_if_the_stored_hessian_is_corrupt` in `tests/validation/test_substitute.py`.

**Cost.** None while the Hessian is readable.
