# One blank cell made padded binary text score as unseen

- **Found by:** a model that wrote none of the code, testing the fixes of readers, categories and evaluation.
- **Symptom:** A binary column had `US `, `DE `, `GBR` and one blank cell in 3,000 rows. `US` and `DE` then scored 0.986, without an error.
- **Cause:** Any two cells that [differed only in padding](padding-bytes-merge-binary-categories.md) chose the type `binary`, and a blank differs so from a missing cell. So did one stray control byte, or padding with NUL.
- **Fix:** The comparison of cells is deleted. The type needs a value with 5 rows that is not text.
- **Test:** `test_padded_binary_text_is_text_beside_blank_unpadded_and_rare_cells` in `tests/model/test_exact_categories.py`.
- **Cost:** The binary values `a` and `a ` are one category again.
