# The window of `train` read another advertiser's rows

A model that wrote none of the code found it, testing windows. `train advertiser_id=200124/hour=1 --window 4` exited 0 with
20,000 rows instead of 10,000: it added both hours of `advertiser_id=200123`.

**Cause.** The pattern for a date's directory accepted any key, and any month up to 39. It took `advertiser=2001/campaign=7` and
`dt=2027-03/customer=7` for dates too.

**Fix.** Each component must show that it belongs to a date. Its key is a unit of time, by the rule that schedules use, or it has no key,
or its value is a calendar date with a separator or a day. A number under a key that ends with `id` is no date, and nor is `200124` alone.
An id that is a valid date, as in `advertiser=20010102`, cannot be told from `pt=20010102`, and still counts as one.

**Test.** `test_window_of_train_continues_only_in_the_directories_of_earlier_dates` in `tests/nodes/coordinator/test_snapshots.py`.

**Cost.** Under keys that the rule does not know, such as `jahr=2027/monat=03`, the window ends with the input's parent directory.
