# Storing any column in float32

**Problem.** A full-size shard fits a worker's 8 GB only as float32, but the model must be the optimum of the data as
written, in any unit and with any offset. Rounding a column with mean 1e9 and deviation 0.01 leaves a constant.

## Shift and scale

Subtracting the column's mean would need a pass before the first store, and one outlier of 1e12 would move the mean so
far that every other row lost its precision. Instead each block of rows (usually a row group) has its own shift: the
median of about 31 training rows, used only if it is more than 16 times their spread. Ordinary float32 input is thus
stored exactly, and loading streams. A column that is constant on the training rows becomes exact zeros, so its gradient
and Hessian entries are exactly 0. The shift was first sampled from all rows, which does not guarantee that when held-out
rows differ. A column near the ends of float32's range is stored again, scaled by a power of two.

## Rounding errors

**Wrong guess.** I assumed that a relative error of 3e-8 in the features changes the optimum's objective by about its
square. That holds only for a well-conditioned problem. With float64 columns `total = a + b` of deviation 1,000 or more,
rounding turns an exactly flat direction into a noise feature whose curvature is no longer negligible against
`l2 = 1e-6`. The optimizer fitted it, and the gap on the true data exceeded 1e-8.

| Option | Memory | Verdict |
|---|---|---|
| Float64 tiles for any file with a float64 or int64 column | 2x | One such column would make a full-size shard too large |
| Float64 tiles for small shards only | 2x where it is free | Leaves the error in shards of middling size |
| Store each inexact column's rounding error as a second float32 column | 4 bytes for each such cell | Chosen |

Only the last was built. The error columns share their feature's coefficient in the gradient pass, and enter the float64
Hessian and the validation margins. The float32 Hessian ignores them, as its own rounding is larger. A step of 1e4
deviations along the flat direction now changes the loss by less than 1e-11 relative, and the tests' tolerance for
gradients of shifted and scaled columns went from 1e-8 to 1e-13.

A large block drops the errors of columns with a deviation of 16 or less. Their squares are about 1e-13, seven orders
below the default penalty, and standardised float64 data then costs no more memory than float32.
