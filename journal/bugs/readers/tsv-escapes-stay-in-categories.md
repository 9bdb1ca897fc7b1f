# The escapes of TSV files stayed in categories and ids

- **Found by:** a model that wrote none of the code, testing clients and connectors.
- **Symptom:** ClickHouse writes `men\'s`. That category scored as unseen, 0.43 from its score in Parquet, without an error, and also with `--escapes all`.
- **Cause:** Only the escapes of a quote, a backslash, the delimiter and a real line break were decoded.
- **Fix:** Between tabs, `--escapes all` also decodes `\t`, `\n`, `\r`, `\0`, `\b`, `\f`, `\v` and `\'`. Without the option, a column that is read is refused if it has `\t`, `\n`, `\r`, `\0` or `\'`,
  unless another single backslash shows that the file has no escapes. That is [the rule for pairs](../../decisions/csv-ambiguities.md#backslashes).
- **Tests:** `test_tsv_escape_needs_the_option_only_in_a_column_that_is_read` and the two after it in `tests/readers/test_csv_escapes.py`.
- **Cost:** A plain TSV file whose only backslashes are such, as in `C:\temp`, needs `--escapes none`. A TSV file with a backslash other than `\N` is scanned once more; not measured.
  A model that was trained on the escaped texts must be trained again. Workers of release 0.5.0 keep these escapes, also with `--escapes all`.
