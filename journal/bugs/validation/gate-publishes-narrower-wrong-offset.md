# A misjoined or negated offset was published if its spread had also fallen

A model that wrote none of the code found it, testing the latest changes to the release gate. A permuted offset that was 0.55 times as wide
was published 36% worse.

**Cause.** The check asked only whether the [fitted coefficient](gate-publishes-rescaled-offset-of-upstream-model.md) is nearer to that of a factor
than to the accepted one. A narrowing factor raises the coefficient, so one of 0 or less counted as accepted.

**Fix.** A coefficient below a third of the accepted range also shows that the clicks do not follow the offset.

**Test.** `test_a_narrower_offset_that_the_clicks_contradict_is_rejected` in `tests/validation/test_offsets.py`.

**Cost.** The rule was replayed on the recorded statistics of two sets of 2,400 generated hours. It rejected 13 and 15 more of the faulty hours that are
over 5% worse, and no more healthy ones. A limit of two thirds rejected 19 and 27 more faulty hours, but also 1 and 4 more healthy ones.
