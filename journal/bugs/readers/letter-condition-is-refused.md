# A condition on a letter was refused

Found by a model that wrote none of the code, testing the fixes of conditions on untyped cells.

**Symptom.** `grade = 'F'` was refused if a CSV cell was `N`. 0.5.0 ran it.

**Cause.** The new check of untyped cells converted both letters to the boolean 0, found them equal as numbers and different as text, and refused.

**Fix.** A single letter is text unless the other side is a word such as `true`. The refusal for such a word now advises `TRUE` or `FALSE`.

**Test.** `test_letter_codes_are_text` in `tests/row_filter/test_containers.py`.

**Cost.** None. The time was not measured.
