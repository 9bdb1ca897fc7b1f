# Comparing fairly with other libraries

A comparison is only as good as the other side's settings, so each library got a parallel Parquet reader, a timer that
excludes its start, and a sweep of precision and tolerance. Seconds and gap at 2M x 100, one run each, on a contended host:

| Library | Loose | Middle | Tight |
|---|---|---|---|
| scikit-learn, float32; 1e-4, 1e-5, 1e-6 | 9.1, 4e-7 | **5.8, 3e-12** | 6.3, 3e-12 |
| glum, float32; 1e-3, 1e-4, 1e-5 | 3.1, 3e-8 | 3.2, 3e-8 | **4.0, 7e-12** |
| glum, float64; the same | 4.5, 2e-8 | 3.6, 2e-8 | 5.3, 1e-14 |
| dask-glm, float64; 1e-1, 1e-2 | **4.9, 6e-7** | 4.9, 2e-7 | |
| dask-glm, float32; 1e-1 | 6.6, 6e-7 | | |

I expected the fastest at 2M x 400 to need about 24 s, which our 3.7 s would beat by more than 4x. glum in float32 needs
12 s. At tolerance 1e-4 it needs 9.9 s and, on that data, just reaches the gap, so the page shows both. dask-glm never
reaches 1e-8, because its Newton solver has no penalty. Spark's tolerance of 1e-9 was not swept, and stops somewhat later
than a gap of 1e-8 requires.

Lost runs: Spark at 400 features (153 s for the fit alone) exceeded my first timeout of 160 s,
and a sweep at 400 features exceeded its timeout too.
