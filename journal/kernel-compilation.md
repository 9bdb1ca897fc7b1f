# Compiling the kernels: llvmlite instead of Numba

**Problem.** The kernels were first written in Numba with `cache=True`. Timing a worker's start showed that Numba took
about 0.9 s with a warm cache, while the goal for a whole `train` command on 2M x 100 was 2.2 s. Loading the cache alone
took 0.6 s for three small kernels, because Numba first initialises all its registries and imports `scipy.linalg`. A fresh
installation paid about 4 s more.

| Option | Import | First use | Later uses |
|---|---|---|---|
| Numba, auto-vectorised loops | 0.33 s | 4.3 s (with no bytecode cache) | 0.6 s |
| Numba with a SIMD extension type | 0.33 s | 3.7 s | 0.6 s |
| llvmlite, LLVM's O1 pipeline | 0.05 s | 0.26 s | 0.26 s |
| llvmlite, only the SROA pass | 0.05 s | 0.17 s | 0.17 s |

The fast gradient kernel already needed explicit vectors (see gradient-kernel.md), so Numba was contributing only loops
and argument passing. `numerics/simd.py` and `numerics/compiler.py` now provide those on llvmlite, the LLVM binding that
Numba itself uses. The O1 pipeline gained nothing over SROA alone: 13.7 against 13.6 GB/s for the gradient, and 7.5
against 7.1 GB/s for the store kernel.

**Side benefits.** No cache directory has to be writable, and no cache can be stale: Numba's does not notice a change in
an imported helper. Python loops in a kernel unroll at compile time, which made the pairing of points a few lines.

**Costs.** About 300 lines of our own, a kernel language that a reader has to learn, and no bounds checking. The tests
compare the kernels with NumPy at shapes around the vector and tile boundaries. The IR has no processor-specific
intrinsic, but it has run only on x86-64.

**Not tried.** Caching the object code would save up to 0.1 s more, and would bring back the cache directory.

The Numba kernels are in `experiments/numba_kernels/`.
