# A snapshot with another form of name erased the sampling rates

A model that wrote none of the code found it while testing sampling rates. After `hour-3-fixed` was published and the records had
expired, a window of `hour-N` applied its rate to hours of another, and predicted 68% of the clicks.

**Cause.** A retrain selected the rates of its own form of name, and its checkpoint stored only those.

**Fix.** The checkpoint also keeps the rates of the other forms, up to 2,000 names.

**Test.** `test_rates_outlast_the_records_and_a_snapshot_of_another_form` in `tests/nodes/coordinator/test_sampling_rates.py`.

**Cost.** Up to 2,000 more names in a checkpoint, if every snapshot's name has its own form.
