# A table's held-out rows depended on their labels

Found by a model that wrote none of the code, testing tables and readers.

**Symptom.** On a Delta table of 2 million rows and 30,000 ads, the held-out AUC was 0.005 instead of 0.608, and `sweep` recommended the
worst penalty.

**Cause.** Rows were held out by a hash of up to twelve columns, among them the label. The probe of a file's first 4,096 rows missed keys
that repeat later, so all clicks or all non-clicks of an ad were held out together.

**Fix.** Rows are held out by their file and index, as in plain files, and `loading/holdout.py` is deleted. Two repairs of the hash were
rejected on paper. Without the label, it holds out whole ids, which are then unseen. With a row's rank among equal ones, it still joins the
equal rows of different files. No file can show that its keys are unique in the table.

**Test.** `test_held_out_rows_of_repeated_ids_do_not_depend_on_the_label`.

**Cost.** A compaction changes the held-out rows of every table, so `test_reordering_compaction_and_vacuum_keep_the_rows` is an expected
failure. Up to twelve fewer columns are decoded; the time was not measured.
