# Packed integers that spell padded text are one category (open)

**Found by** a model that wrote none of the code, testing [the rule for NULs](packed-zero-is-missing.md). Release 0.5.0 has it too.

**Symptom.** The 8-byte integers 16,961 and 2,114,113 are `AB` and `AB ` before their NULs. Both scored 0.28, instead of 0.18 and 0.38.

**Cause.** Spaces before NULs are padding after two or more characters.

**Failed attempt.** The earlier rule, which compared such cells by their bytes, kept them distinct. But `US` then did not match the trained `US \0\0`.

**Test.** `test_packed_integers_that_differ_in_a_last_space_byte_are_distinct_categories` in `tests/model/test_exact_categories.py` is an expected failure.
