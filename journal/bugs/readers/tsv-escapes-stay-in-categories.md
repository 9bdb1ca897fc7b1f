# The escapes of TSV files stayed in categories and ids

- **Found by:** a model that wrote none of the code, testing clients and connectors.
- **Symptom:** ClickHouse writes `men\'s`. That category scored as unseen, 0.43 from its score in Parquet, without an error, and also with `--escapes all`.
- **Cause:** Only the escapes of a quote, a backslash, the delimiter and a real line break were decoded.
- **Fix:** Between tabs, `--escapes all` also decodes `\t`, `\n`, `\r`, `\0`, `\b`, `\f`, `\v` and `\'`. Without the option, a column that is read is refused if it has `\t`, `\n`, `\r`, `\0` or `\'`,
  unless another single backslash shows that the file has no escapes. That is [the rule for pairs](../../decisions/csv-ambiguities.md#backslashes).
  Rows with a stray quote are decoded too. A retrain with that option and a TSV file fails beside a worker of release 0.5.0.
- **Failed attempt:** A model that wrote none of the code broke the first fix in four ways.
  - It also decoded when the escape character was only detected: one `\"` turned `C:\temp\files` into text with a tab and a form feed. Such a cell is now refused.
  - A worker of release 0.5.0 beside a current one divided the rows of `men\'s` between two categories, and the model was published.
  - A row with a field such as `"big" one` was not decoded.
  - One `\f` counted as a literal backslash, and disabled the refusal.
- **Tests:** `test_tsv_escape_needs_the_option_only_in_a_column_that_is_read` and those after it in `tests/readers/test_csv_escapes.py`,
  and `test_stated_escapes_are_a_conflict_if_any_file_may_have_tabs` in `tests/nodes/coordinator/test_mixed_release_requests.py`.
- **Cost:** A plain TSV file whose only backslashes are such, as in `C:\temp` or `C:\temp\files`, needs `--escapes none`. A TSV file with a backslash other than `\N` is scanned once more; not measured.
  A model that was trained on the escaped texts must be trained again. With `escapes = "all"` and no other `delimiter`, the leader reads the header of each CSV file.
  Beside workers of release 0.5.0, it also refuses TSV files without such escapes, and without a root any files. A leader of that release makes no such check.

## Open: nodes of release 0.5.0

A cluster with two workers trained on 40 TSV files with `men\'s`:

| Leader | Workers | `escapes = "all"` | Without the option |
|---|---|---|---|
| Current | One of each release | Fails | Fails |
| Current | Both 0.5.0 | Fails | Published with the escape |
| 0.5.0 | One of each release | Published with both spellings as categories | Fails |
| 0.5.0 | Both 0.5.0 | Published with the escape | Published with the escape |

- **Proof for a leader of 0.5.0:** In the last row, no code of this release runs. In the third, only the current worker's does, and it decodes its own rows correctly.
  That leader does not tell it the other workers' release, so it could only refuse in every case, also when all workers are upgraded and the model is right.
- **Failed attempt for a current leader:** It also reported a conflict without the option. That refused the escaped file, and equally a TSV file without any backslash,
  so it would stop every default TSV retrain during an upgrade. Only the workers read all cells, and those of 0.5.0 report no escapes.
- **Test:** `test_tsv_escape_without_the_option_is_a_conflict` in `tests/nodes/coordinator/test_mixed_release_requests.py` is an expected failure.
  The changelog's upgrade steps say what to avoid.
