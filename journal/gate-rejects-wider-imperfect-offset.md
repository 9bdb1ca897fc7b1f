# A real widening of an imperfect offset is rejected (open)

A model that wrote none of the code found it, testing the latest changes to the release gate. The clicks follow the offset with a coefficient of 0.55,
before and after its deviation triples. Each later hour is rejected until one is overridden, although it is 12% better.

**Cause.** While the candidate and the model in service agree, the [fitted coefficient](gate-publishes-rescaled-offset-of-upstream-model.md) is biased toward 1.
It was measured as 1.0 and 0.91 before the widening, and as 0.53 after it, which looks like a factor on the offset. An unbiased estimate needs the
offset's covariance with every feature, which workers do not sum.

**Failed attempts.** Seven rules were replayed on the recorded statistics of two sets of 2,400 generated hours. Each accepts a widening that the labels partly
follow, with or without a limit on the loss of the model in service. Accepting a fitted deviation of over 1.5 times the usual one saved 1 and 3 healthy hours, but published 2 and 4 more
that were over 5% worse. Every rule published more such hours. Removing the coefficient would restore a worse bug, a published model that is 54% worse.

**Test.** `test_an_offset_with_half_of_its_weight_may_triple_its_spread` in `tests/verdicts/test_known_issues.py` is expected to fail.
