# Full garbage collections paused the test processes

A model found it while it looked for tests that fail now and then. No failure has been traced to it.

**Cause.** Every test process holds all test modules and about 8,800 items. A run of 5,257 tests had 126 full collections during tests, with a median of 0.38 s of CPU time,
and up to 4.1 s of wall time on busy cores. Such a pause stops the hubs, proxies and servers that run in the test's process, where timeouts of 0.5 to 1 s apply.
A repetition of one test does not show it, because that process collects only one module.

**Fix.** `tests/conftest.py` freezes the objects that exist after the collection of the tests. A run of 4,900 tests then had 255, with a median of 0.06 s and a maximum of 0.36 s of CPU time.

**Test.** None, because it would compare times.

**Cost.** None in the product.
