# Compiling the kernels: Numba, with a cache of the machine code

**Problem.** The kernels were first written in Numba with `cache=True`. Timing a worker's start showed that Numba took
about 0.9 s with a warm cache, while the goal for a whole `train` command on 2M x 100 was 2.2 s. Loading the cache alone
took 0.6 s for three small kernels, because Numba first initialises all its registries and imports `scipy.linalg`. A fresh
installation paid about 4 s more.

## First answer: a kernel language on llvmlite

| Option | Import | First use | Later uses |
|---|---|---|---|
| Numba, auto-vectorised loops | 0.33 s | 4.3 s (with no bytecode cache) | 0.6 s |
| Numba with a SIMD extension type | 0.33 s | 3.7 s | 0.6 s |
| llvmlite, LLVM's O1 pipeline | 0.05 s | 0.26 s | 0.26 s |
| llvmlite, only the SROA pass | 0.05 s | 0.17 s | 0.17 s |

The fast gradient kernel seemed to need explicit vectors, so Numba was contributing only loops and argument passing. A
small language that emitted LLVM instructions replaced it (`experiments/llvmlite_kernels/`). The O1 pipeline gained
nothing over SROA alone: 13.7 against 13.6 GB/s for the gradient, and 7.5 against 7.1 GB/s for the store kernel.

It needed no cache and had no slow first use. It was also a compiler of our own: 300 lines, and a language that every
reader had to learn, unlike Numba. And its premise was wrong: plain loops are as fast (see
gradient-kernel.md).

## The choice: plain Numba loops, and cached machine code

The 0.9 s is Numba's import and initialisation, not the loading of code. So `entry_points.py` compiles each kernel as a
`cfunc`, takes its optimised IR from `inspect_llvm()` and emits one object file of 43 KB. `native.py` stores that under
a hash of the sources, the library versions, the `NUMBA_*` variables and the processor, and later loads it with llvmlite.

CPU seconds from NumPy's import to callable kernels, three alternating runs at a load average of 90 on 32 cores:

| Option | Seconds |
|---|---|
| The llvmlite language | 0.34, 0.33, 0.38 |
| Numba, machine code from the cache | 0.09, 0.12, 0.16 |
| Numba, empty cache | 10.3, 10.6, 12.2 |

I did not measure overlapping Numba's own start with the coordinator's: nothing can be stored until the kernels exist.

**The cost is the first start.** Most of it is Numba compiling 36 functions, helpers and overloads included, and no
single step dominates. `make setup` pays it once. Compiling the five
signatures in two processes, added later, saves about a quarter (coordinator-round.md).

**What had to be handled.**

- A `cfunc` wrapper refers to Numba's runtime and to Python's error functions, although the kernels never raise.
  Internal linkage, constant propagation and dead code elimination remove those references. If another Numba release
  leaves one, the code still runs, but is not cached.
- Numba's private `_nrt=False` option cannot compile `carray`, and turned out to be unnecessary.
- The cache holds executable code, so a file must have the right checksum, belong to the user and be writable by nobody
  else. Concurrent first starts each compile and rename their result into place.

The earlier Numba kernels are in `experiments/numba_kernels/`.

## A faster first start

The kernels had grown to 14.5 s of compilation in two processes (load average 70 on 32 cores). Processor seconds for one
kernel, single runs on that busy machine:

| Change | Store kernel | Gradient kernel |
|---|---|---|
| Before | 8.7 | 6.6 |
| `NUMBA_OPT=0`, so that no helper is optimised again in each caller (the final O3 pass not counted) | 6.4 | 2.2 |
| One store kernel for each input type, with the final pass | 3.6 | 3.2 |
| One intrinsic builds the arguments, instead of a `carray` for each | 2.6 | not timed |

Each of the five signatures now has its own process, so the caller never imports Numba. At O0 Numba leaves its reference
counting in place, marked `noinline`; the first attempt therefore produced code that could not be cached. Removing that
attribute lets LLVM delete it.

On an idle machine the first `train` takes 2.2 to 2.8 s longer than later ones at 2M x 100: 3.7, 4.1 and 4.4 s, against
glum's 3.2 s. What remains is Numba's import and its type inference, in Python.

## Compiling when the wheel is built

The page decoder takes 7.7 s to compile, against 2.1 to 3.3 s for each other kernel, so a first tiny `train` grew from
5.1 to 7.8 s. Its profile is flat, and three quarters of it is Python: no option of Numba would bring it under glum's time.

`hatch_build.py` therefore puts the cache file into the wheel. After `pip install .` into a new environment (63 s in all),
`train` ran without creating its cache directory. The work has moved to the installation and has not shrunk. A wheel
that is copied to another processor type compiles at its first start, as before. The file's name no longer depends on
Numba's version: the build environment may have another one, and the machine code needs none of its symbols.

## After the page decoder grew

Nulls, lists, vectors and Zstandard raised the dense kernels from 17 to 36 CPU seconds in one process. `load_columns` alone took 16 s, of which
Numba's own optimisation and machine code for its 103 helpers took 5 s, although only the entry point's IR is used. Single runs on a busy machine:

| Option | One process, CPU s | Two cores, s | Kept |
|---|---|---|---|
| Release 0.5.1 | 15 to 17 | 17.7 | |
| With the new decoder | 33 to 41 | 31.7 | |
| Replace five private methods of Numba's code generator, so that it only emits IR | 25 against 33 | 18.8 | No: a release that changes one of them could crash the compiler |
| Mark helpers `alwaysinline` only in the final module, in place of `forceinline` | 35 against 41 | not timed | Yes |

Compilation thus takes about twice as long as in 0.5.1. A wheel has the machine code for the processor that built it, and `make setup` fills the cache.
Not built: a library of its own for lists, which would move 5 to 11 s into the first load of such a file.
