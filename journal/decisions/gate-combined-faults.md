# Faults that a second change excused

**Problem.** Each check rejected its fault alone, but a second, often harmless change let it pass. Several published models were worse than a constant.

| Fault that passed | Wrong assumption | Rule now |
|---|---|---|
| 80% of the clicks lost, while a column of -99 is excluded | The exact prediction is always credible | It excuses a click rate only as far as the prediction with the column's training mean does too |
| A country without clicks, beside a new campaign in 3 columns | New segments are disjoint | Their shortfalls add up within a column, and the largest column counts. Distinct flags are one column |
| The same, in the hour that adds a `segments` column | A segment without a baseline is new | The baseline lists each measured column's largest category. Other columns excuse nothing |
| The same, when a rare category grows | Likewise, for its complement | A complement with most rows is not new |
| The same, after an integer column became floating-point | `str` identifies a value | Segments have the identity of categories |
| Four countries of 4% without clicks | Each segment is material alone | The certain shortfalls of a column add up |
| A country without clicks in a first window of two | Only a majority can judge | The lower rate is unfit, as for the overall rate |
| A country with inverted labels | Faults only remove clicks | A segment of mostly clicks, at over 4 times the prediction, is unfit |
| -99 in 20% of the rows, beside one more distant cell | A default value is the farthest extreme | The candidates are the extreme towards which the mean moved, and the sampled mode |
| A category of 15% fills its column | The two most frequent categories are common | As for numbers: a quarter of the rows, or one of exactly two values |

The prediction without corrections also applies a new offset column. It now excuses a rise of the click rate, so the first hour with sampled
non-clicks and an offset for them is no longer rejected.

**Options not taken.**

- No predictions at all in an hour that excludes a column. That rejects a fall that the other columns explain.
- An upper limit of 4 for every segment. That rejects a sale. Inverted labels at a usual click rate make most rows clicks, and a sale does not.
- A lower share than 2% for a distant value. One cell of a heavy tail also explains both the mean and the variance, so it needs a further threshold.

**Wrong guesses.** The upper limit first rejected `test_drifting_categorical_traffic_is_published`, in which categories exchange rates of 10% and 80%.
The snapshot's total must now show the excess too. One check with both limits was expected to serve a first window. With an inverted segment as their baseline, the healthy hours lack clicks and
information. So inflated snapshots are found first, and a snapshot with an unfit segment is no part of the median.

**Measured.** `benchmarks.gate_week` has no wrong verdict in 169 hours. Every count of `benchmarks.gate_errors --first-seed 7400 --settings 8 --hours 24`
equals that of release 0.4.0, in 280 retrains. Its features are continuous, so it has no segments.

**Open.** The limits are in the [manual](../../docs/release-gate.md).

**Tests.** `tests/validation/test_combined_faults.py`.
