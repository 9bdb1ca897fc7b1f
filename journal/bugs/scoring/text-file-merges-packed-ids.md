# One text file merges the packed ids that spell padded text (open)

- **Found by:** a model that wrote none of the code, testing [the mixed types of ids](unsampled-file-has-other-ids.md).
- **Symptom:** Beside a file of 10 text rows, the 65,536 packed ids of 2 bytes were 64,387 ids. Release 0.5.0 gave 62,949.
- **Cause:** Under `text_or_binary`, the cells `A ` and ` A` are one text.
- **No fix:** a binary file with those cells, beside a text file, equals padded text from a writer without annotations, in which they must be one id.
- **Failed attempt:** letting `binary` prevail kept these ids distinct, but [made unpadded text score as unseen](older-hour-changes-text-ids.md). That is the worse bug,
  because a column that some file stores as text is far likelier to be text than packed integers.
- **Test:** `test_text_file_does_not_merge_packed_ids_that_spell_padded_text` in `tests/ids/test_window_types.py` is an expected failure.
