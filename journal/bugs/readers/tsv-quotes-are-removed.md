# The quotes around a cell of a TSV file without quoting were removed (partly open)

- **Found by:** a model that wrote none of the code, testing clients and connectors.
- **Symptom:** A file in the text format of PostgreSQL and ClickHouse had the queries `red shoes`, `"red shoes"` and `tv 55"`. With `--escapes all` it trained two ids,
  and `Model` scored 0.49, 0.28 and 0.14 instead of about 0.12, 0.88 and 0.12, without an error. The test wrote the format itself.
- **Cause:** Every `Quoting` removes the quotes that enclose a cell.
- **Fix:** A column between tabs that is read is refused if it has both an enclosed cell and an unescaped quote in an unquoted cell, which no writer with quoting leaves.
  The error names both lines and the remedies. A quoted header, `--escapes none` and `--escapes quoted` state that the file has quoting, and skip the check.
  No accepted cell changes, so no key does, and workers of release 0.5.0 cannot divide an id.
- **Check:** Of 6,000 random TSV files in five dialects, only 24 without quoting had another result than before: this error.
- **Failed attempt:** The reader kept the quotes if the file had such an unescaped quote, and the three queries scored 0.14, 0.84 and 0.14.
  But a scored file of the same writer without `tv 55"` still lost its quotes, so `"red shoes"` was unseen in it: its log-loss rose from 0.357 to 0.675.
- **Open:** A column without an unescaped quote in the same file still loses enclosing quotes, and so does any column on a worker of release 0.5.0.
  `test_enclosing_quotes_of_a_writer_without_quoting_are_text` is an expected failure.
- **Proof:** The text `"red shoes"` from a writer without quoting has the same bytes as `red shoes` from one that encloses text, such as MySQL with `OPTIONALLY ENCLOSED BY`.
  Both need `--escapes all`, so no reading is right for both.
- **Test:** `tests/readers/test_csv_quotes.py`.
- **Cost:** A file with both kinds of cell must be exported as CSV or Parquet, or read as before with `--escapes none`, which decodes no escapes.
  Lines with a quote are split once more if the header is unquoted. With five quoted cells in each of 300,000 rows of 20 columns, reading the text on two cores took 1.02 to 1.20 s instead of 0.33 to 0.35 s.
  Rows that `where` omits cause the refusal too, which has an expected failure.
  With a quoted header, the time was unchanged.
