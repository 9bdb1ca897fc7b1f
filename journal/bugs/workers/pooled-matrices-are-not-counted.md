# The memory limit ignored the matrices of methods without local steps

**Found by** measurements of the memory limit.

**Symptom.** With `l1`, ids, or the curvature `pooled`, `reference-bfgs` or `lbfgs`, rows filled the limit, and the matrices came on top.

**Cause.** Only local steps had been measured. With 2,000 features, these methods take 10 to 19 matrices' worth: workers with few rows peaked at 501 to 795 MB.

**Fix.** A worker keeps 26 matrices and two for each thread free of rows, and refuses a model for which 8 cannot fit. The 26 are extrapolated: collinear columns
took 1.4 times as many with local steps.

**Tests.** `test_rows_leave_memory_for_the_hessians` and `test_method_without_local_steps_is_refused_only_for_its_fewer_matrices` in `tests/readers/test_matrix_memory.py`.

**Cost.** From about 700 features, these methods keep fewer rows in memory (computed).
