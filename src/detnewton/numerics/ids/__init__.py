"""Id columns in memory, and the kernels of the id optimizer."""
