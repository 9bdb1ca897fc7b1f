# A file name forged a suggested command in `status`

**Found by.** A model that wrote none of the code, testing the clients and the API.

**Symptom.** A file name with line feeds added a line to `status` that looked like the real suggestion, above it.

**Cause.** Commands joined their lines first and escaped the result, so the escaping had to leave line feeds alone.

**Fix.** `status`, `retrain` and `forget` escape each line before they join them. Tables escape each cell, and an error or a
progress message is always one line.

**Tests.** `tests/cli/test_output.py`.

**Cost.** A library's error of several lines is printed as one.
