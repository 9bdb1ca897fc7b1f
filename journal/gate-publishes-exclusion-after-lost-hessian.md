# Without a stored Hessian, excluding correlated columns published a worse model

A model that wrote none of the code found it, testing the latest changes to the release gate. After one byte of the stored Hessian was
corrupted, a request that excluded 20 correlated columns was published 6% worse.

**Cause.** The identity stood in for the Hessian, which values k correlated columns at about 1/k of their worth. An
[earlier fix](gate-ignores-rare-categories-without-hessian.md) had extended that assumption from models without a Hessian to those that had lost it.

**Fix.** In both cases, the omitted columns are valued as if they were perfectly correlated, which is the most that they can be worth. The categories of
one column exclude each other, so they count as one term. A single column has the same worth as before.

**Test.** `test_correlated_columns_keep_their_worth_without_a_stored_hessian` in `tests/verdicts/test_substitute.py`. It also excludes three columns
of noise, which is published.

**Cost.** Without a Hessian, k independent columns are valued at up to k times their worth, so excluding many weak ones can need an override. How often was not measured.
