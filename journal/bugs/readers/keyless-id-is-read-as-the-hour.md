# An id without a key was read as the hour

Found by a model that wrote none of the code, reproducing the known issues.

**Symptom.** The window of `2027-03-03/12` had the advertisers 7 and 3 of the same day, although the siblings 57 and 4711 cannot be hours.

**Cause.** The pattern was derived from one name, and siblings that contradict it were skipped.

**Fix.** While a window or a range lists a derived pattern, a sibling whose last keyless number is out of range is refused, with a pattern
for each reading. A stored request does not say whether its pattern was declared, so a pattern that equals the derived one counts as
derived, and `%0H` declares the hour.

**Test.** `test_window_refuses_a_field_whose_sibling_is_no_time`.

**Cost.** No request is added. A series with a stray directory such as `2027/03/01/24` needs the other spelling of its pattern.

## Ids below 24 (open)

The ids 11 and 12 still pass for hours. An attempt refused a derived pattern if two or three days had the same numbers, none had a leading zero, and they did not divide the day evenly.
It [refused ordinary schedules](padded-hours-are-refused-as-ids.md), and was removed. No fix is possible: the ids 12 and 18 have exactly the names of those hours.

**Tests.** `test_window_does_not_mix_small_ids_without_a_key` in `tests/datasets/test_known_issues.py` is an expected failure.
