# A backup ignored the second copy of a single replica's control state

Found by a model that wrote none of the code, testing [that copy](corrupt-document-stops-single-replica.md).

**Symptom.** With one corrupt document, `backup --skip-damaged` dropped the queue, the verdicts and the schedules, although `history/spare` was intact.

**Fix.** A backup reads it, also without that option. The audit still reports the corrupt file.

**Test.** `test_backup_takes_a_corrupt_document_from_the_second_copy` in `tests/storage/test_spare_documents.py`.

**Cost.** None.
