"""Pure functions on arrays. Nothing here performs I/O or imports a higher layer."""
