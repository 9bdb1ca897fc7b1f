# A shifted first hour of a new offset column blocked all healthy hours

A model that wrote none of the code found it, testing the latest changes to the release gate.
A model renamed or added its offset, which was 4 too high in that hour. It was published 102% worse, and all 27 later hours were
rejected. A shift in a model's first hour had the same effect.

**Cause.** One unchecked hour became the whole accepted range.

**Fix.** The mean is checked only once two published models have that offset column. A wrong first hour is then replaced by the next one.
The median of a first window counts for all of its snapshots.

**Failed attempts.** Recording a first level only if the clicks confirm it missed a shift, which the candidate's intercept absorbs.
Requiring three levels would leave the third hour unchecked, in which [the first report](gate-ignores-offset-units.md) has its fault.

**Tests.** `test_a_shifted_first_hour_of_a_new_offset_column_does_not_block_healthy_hours` in `tests/validation/test_substitute.py`, and
`test_a_wrong_offset_in_the_first_hour_does_not_start_the_accepted_range` in `tests/validation/test_offsets.py`.

**Cost.** [A shift in the second hour passes](gate-skips-offset-check-in-second-hour.md). If both first hours have the same fault, they are
the accepted range, and healthy hours need one override. A stored level gains a field with a default.
