# An id in Java's float spelling scored as unseen

- **Found by:** a model that wrote none of the code, testing clients and connectors.
- **Symptom:** The CSV cells `1.2345678E7` and `8.7654321E7` both scored 0.504, instead of 0.148 and 0.856, without an error. `Double.toString` has that form from 1e7; no Java program was run.
- **Cause:** [The lookup of float spellings](csv-float-spelling-of-id-is-unseen.md) accepted only C's exponent, with `+` and two digits.
- **Fix:** The exponent has one to three digits. It needs no sign after one digit and a fraction, which no hexadecimal hash has. Training and keys are unchanged.
- **Limit:** Java omits trailing zeros, as Arrow does. `8.765432E7` is both the double 87654320 and the float32 of 87654321, so it stays unseen.
- **Test:** `test_exponent_needs_neither_a_sign_nor_two_digits_after_a_fraction` in `tests/ids/test_float_spellings.py`.
- **Cost:** For a model of text ids, the unseen CSV cell `3.0E0` can now match `3`.
