# A lasso problem converged by chance

After the gradient and store kernels changed their order of summation, seed 7 of the differential lasso test ended unconverged with 16 lanes, and converged with 8.
It has an int64 column of 1.7e18 + 1000 x with a sentinel. The optimizer tries several roundings of the optimum, and the passing run's bound was 9.8e-9 of the allowed 1e-8.

Four partial sums on every processor made the gradient independent of the lanes, but the seed still failed, so that was reverted. No other seed changed in any of the three
builds. Seed 7 is now [a strict expected failure over 32 close penalties](restored-checks.md) in `tests/differential/test_differential.py`, and must still never be wrongly converged.
