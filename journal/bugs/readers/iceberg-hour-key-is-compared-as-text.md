# `where` compared the key of Iceberg's `hour` transform as text

Found by a model that wrote none of the code, testing tables and readers.

**Symptom.** `ts_hour >= '2027-03-01 07:00:00'` selected 3,000 rows instead of 900, and `ts_month >= '2027-03-01'` omitted March.

**Cause.** Only the identity and day transforms counted as times.

**Fix.** The hour and the month are times too, and the year is an integer.

**Test.** `test_iceberg_time_transforms`, which compares with DuckDB.

**Cost.** The entries of such tables change, so workers read them once more after the upgrade.
