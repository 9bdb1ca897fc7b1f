# decimal32 and decimal64 columns were refused as possibly corrupt

- **Found by:** a model that wrote none of the code, testing clients and connectors.
- **Symptom:** `--ids`, `--categorical` or `--where` on a `decimal64(12, 2)` column failed with "Arrow cannot read one of its column types or encodings, or it is corrupt".
- **Cause:** Arrow's `dictionary_encode` has no kernel for those types.
- **Fix:** `factorize_column` casts them to decimal128 of the same precision and scale, so their ids and categories are those of that type. Scoring does not let pandas factorize them.
- **Test:** `tests/model/test_narrow_decimals.py`.
- **Cost:** A temporary copy of 16 bytes for each such cell. A worker of release 0.5.0 still refuses these columns.
