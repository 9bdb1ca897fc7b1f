"""Pure functions on arrays. The only I/O is the cache of machine code in `native`."""
