"""Pure functions on arrays. The only I/O compiles the kernels and caches their machine code."""
