# Shards named `base_2025` and `base_2026` were refused

A model that wrote none of the code found it, testing the fixes of the readers. They were taken for a transactional table.

**Cause.** Impala's [unpadded write ids](unpadded-acid-directories-double-rows.md) have the same form, and only the
directories' names were examined.

**Fix.** If all such names hold years or months, their files decide. They are refused if one has a name that Hive or Impala
gives, such as `000000_0`, `*_data.0.parq` or `_empty`. Neither engine was run.

**Tests.** `test_bases_named_by_year_are_shards` and `test_transactional_table_whose_write_ids_equal_years_is_refused` in
`tests/readers/test_snapshots.py`.

**Cost.** One more listing of each such directory. An Impala table would be read whole if all its write ids looked like years,
it had no delta of another form, and all its files had been moved in under other names.
