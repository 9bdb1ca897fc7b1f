# The ONNX export failed for a category with spaces on both sides

- **Found by:** a model that wrote none of the code, testing clients and scoring.
- **Symptom:** Exit status 1: the export does not score as the model does. The refused graph was right in ONNX Runtime.
- **Cause:** The check ran the reference `StringSplit`, which keeps trailing spaces. The class that imitates ONNX Runtime was
  never passed to it.
- **Fix:** It is passed.
- **Test:** `tests/model/test_export_spellings.py`, the column `padded text`.
- **Cost:** None.
