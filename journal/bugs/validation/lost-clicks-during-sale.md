# Clicks that are lost during a sale pass the gate (open)

This is open, and no check of the snapshots can close it. A sale doubles the click rate, and a fault then drops half of the clicks.
The gate accepts the hour, since it has accepted that rate before.

**Why.** Take two histories with the same hours, the last of them in a sale with click probabilities 2p(x). In the first, the sale ends,
and the next hour's rows click with probability p(x). In the second, the sale goes on, and each click is lost with probability 1/2,
so its rows click with probability p(x) too. The features have the same distribution, so every set of files is equally likely in both.
Any rule rejects the healthy hour exactly as often as the faulty one. A feature that marks the sale does not help a model whose window lies
within the sale, since the feature is constant there.

**Attempt.** The rule was to reject an hour whose click rate is below 0.6 times both the previous hour's and the prediction of the model in
service. On six seeds of `tests/validation/ordinary_traffic.py` with a window of one, it would have rejected 12 of 594 healthy hours.
After the end of a sale it would reject every hour until an override, and keep the sale's model in service. It was not adopted.

Telling the two apart needs evidence from outside the rows, such as a click count from the source.

**Test.** `test_an_hour_of_a_sale_that_has_lost_half_of_its_clicks_is_rejected` in `tests/validation/test_judge.py` is an expected failure.
`test_the_usual_click_rate_is_accepted_after_a_sale` is its healthy counterpart.

**Losses of under 5% of the clicks** are as ambiguous: a small segment whose campaign has ended, or has become less attractive, gives the same rows.
