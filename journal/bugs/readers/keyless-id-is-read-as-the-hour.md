# An id without a key was read as the hour

Found by a model that wrote none of the code, reproducing the known issues.

**Symptom.** The window of `2027-03-03/12` had the advertisers 7 and 3 of the same day, although the siblings 57 and 4711 cannot be hours.

**Cause.** The pattern was derived from one name, and siblings that contradict it were skipped.

**Fix.** While a window or a range lists a derived pattern, a sibling whose last keyless number is out of range is refused, with a pattern
for each reading. A stored request does not say whether its pattern was declared, so a pattern that equals the derived one counts as
derived, and `%0H` declares the hour.

**Test.** `test_window_refuses_a_field_whose_sibling_is_no_time`.

**Cost.** No request is added. A series with a stray directory such as `2027/03/01/24` needs the other spelling of its pattern.

## Ids below 24

The ids 11 and 12 on two days still passed for hours. A derived pattern is now also refused if the last two days, and a third if there is one, have the same two or more numbers,
none has a leading zero, and they are not every n-th hour of the day. An outage does not recur like that. The same holds for minutes and seconds.

**Tests.** `test_window_does_not_mix_small_ids_without_a_key` and `test_window_of_hours_without_a_key_needs_no_pattern` in `tests/datasets/test_known_issues.py`.

**Cost.** Unpadded business hours without a key need `%0H`. Unless a padded hour is found, up to three more days are listed.

**What remains.** The ids of a single day, ids that differ from day to day, and padded ids have exactly the names of hours with gaps, which a window must accept.
