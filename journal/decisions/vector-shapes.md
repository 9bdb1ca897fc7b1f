# A vector's shape comes from its container, and its type from itself

`Model` let Arrow infer one type for a list of Python vectors, and took a flat result for a single vector. So float16 beside `int` was truncated,
masked booleans were refused, and `[NaN, NaN]` became two rows.

Now a frame or a table holds columns, a pandas row holds cells, and a mapping is whichever its scalar columns show. A mapping with only vectors
holds one row if the list has a number. If the list has only missing values and could have the trained length, it is refused: guessing one row
would have broken a batch of null vectors instead.

Vectors are converted to floats before Arrow sees them. Doing that row by row took 92 to 200 ms for 100,000 arrays of 20 elements, against 49 to
87 ms before, so complete rows are converted as one matrix. Decimals still take Arrow's cast, on which stored models depend.
