# The offset was not checked in a model's second hour (partly open)

A model that wrote none of the code found it, testing the latest changes to the release gate.
An offset that was 4 too high in the second hour was published 81% worse.

**Cause.** The check needed two published models with that offset column, because one level
[blocks every healthy hour](shifted-new-offset-blocks-healthy-hours.md) if it is the wrong one. Earlier releases store no levels.

**Fix.** One level is enough as far as something confirms it:

- If the labels allow a [coefficient](gate-publishes-rescaled-offset-of-upstream-model.md) of 1 for a varying offset, they confirm its scale. The next hour's
  deviation is then checked.
- If a first window has three or more snapshots, their median becomes the level, and the whole check applies.

**Tests.** `tests/validation/test_first_offset_levels.py`, and `test_the_labels_show_which_of_the_first_two_hours_has_a_rescaled_offset` in
`tests/validation/test_offsets.py`.

**Cost.** In the generated settings of that entry that have one earlier hour, 295 of 377 models over 5% worse are published, against 366. One of 550
healthy hours is rejected, against none. The true coefficient of its offset was 0.6.

**No fix is possible for the rest.** The intercept absorbs a shift, so labels cannot confirm a mean. Let the clicks follow `o` in
every hour. Each row below is one sequence of files, with two explanations that need opposite verdicts on its last hour.

| Stored offsets, by hour | If `o` is correct | If the other value is correct, with an intercept or coefficient to match |
|---|---|---|
| `o`, `o + 4` | Reject | Publish: the first hour was wrong |
| `o`, `o`, `o + 4` | Reject | Publish: both first hours were wrong |
| `o + 4`, `o`, `o`, `o + 4` | Reject: a fault recurs | Publish: a fault of two hours has ended |
| `3o`, as the first hour | Reject | Publish: the offset's true coefficient is 1/3 |

The gate rejects the second sequence and publishes the others, so that one wrong hour never blocks the healthy ones. Each shift has an
expected failure in one of the two test files. The first retrain after an upgrade has one in `tests/validation/test_known_issues.py`.
