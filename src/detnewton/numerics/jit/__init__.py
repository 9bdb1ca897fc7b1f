"""The dense Numba kernels, their intrinsics, and the compilation of all kernels. `native.py` calls them."""
