# A partial first model can mispredict the missing site (no fix is possible)

A model that wrote none of the code found it, testing sites. The missing site had its prices in another currency.

**Proof.** No worker has read a row of that site. A healthy hour in which it has the same currency differs only in the unread files, so the gate's input is equal, and
a partial model with 90% of the rows is promised to be published. `minimum_coverage = 1` makes a retrain wait instead.

The next hour is as ambiguous, in both directions. Let a minority of its rows have 1,000 times the prices:

| That minority | Healthy history | Faulty history with the same files |
|---|---|---|
| Arrives with a returning site | The rows that the first hour lacked, in any site, always had that currency | A producer has failed in this hour |
| Arrives without one | The same, for an unread file that has no site of its own | The same |

The gate [publishes the first](provisional-units-accept-bad-hour.md) and [rejects the second](partial-first-hour-gets-complete-hours-rejected.md), unless the first hour's rows return and decide.

**Tests.** The three expected failures in `tests/validation/test_initial_units.py`.
