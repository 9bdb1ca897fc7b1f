# Concurrent saves left a model without its coefficient file

- **Found by:** a model that wrote none of the code, testing clients and scoring.
- **Symptom:** While one process replaced `current.json` and another saved the replaced model as `previous.json`, the latter could
  not be loaded in 52 to 81 of 500 trials.
- **Cause:** The file is written before the JSON that protects it, and the other save removed it in between.
- **Fix:** `Model.save` holds an `flock` on the directory. If that cannot be had, it removes nothing. Removing nothing ever was
  rejected, because an hourly `--output` would fill the disk.
- **Test:** `tests/ids/test_loading_and_scoring.py`: `test_concurrent_save_keeps_the_file_of_a_model_that_is_being_saved`.
- **Cost:** Saves to one directory run one at a time. Not measured.
