# Categories that begin to determine the label look like duplicates (no fix is possible)

A model found it while adding [the check for copies](gate-publishes-small-hour-with-repeated-rows.md). The better model of such an hour needs one override.

**Proof.** The healthy hour has 400 pairs of categories, each in about 50 rows with one label. A faulty hour has one row of each pair, with a label that is as noisy as
before, and a join has repeated each row about 50 times. The files are equal, and the faulty hour's model has learned the noise of 400 rows.

**Failed attempt.** Copies counted only if the rows for each distinct feature vector, whatever their labels, had doubled too. It was replayed with exact counts on 160 generated hours of 2 to 4 categorical columns.
Of 80 healthy hours whose labels become deterministic, 29 were rejected, against 80. But of 80 small hours with copies and a worse model, 48 were rejected, against 55. It was not kept.

**Test.** `test_an_hour_whose_categories_begin_to_determine_the_label_is_published` in `tests/validation/test_duplicate_rows.py` is an expected failure.
