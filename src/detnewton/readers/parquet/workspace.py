"""Creates the memory in which one thread decodes Parquet pages."""

import numpy as np

from detnewton.numerics.buffers import allocate_buffer
from detnewton.readers.parquet.kernels.fields import Codec, Job, Region, State


def allocate_workspace(jobs: np.ndarray) -> np.ndarray:
    """Return a workspace for the kernels that decode `jobs`. It has a Zstandard context if one of them needs it."""
    workspace = allocate_buffer(Region.END).view(np.int64)
    workspace[State.ZSTANDARD_CONTEXT] = 0
    if (jobs[..., Job.CODEC] == Codec.ZSTANDARD).any():
        # The import takes 14 ms.
        from zstandard.backend_cffi import ffi, lib  # type: ignore[attr-defined]

        memory = ffi.cast("void *", workspace.ctypes.data + Region.ZSTANDARD_CONTEXT)
        context = lib.ZSTD_initStaticDCtx(memory, Region.PAGE - Region.ZSTANDARD_CONTEXT)
        workspace[State.ZSTANDARD_CONTEXT] = int(ffi.cast("intptr_t", context))
        workspace[State.ZSTANDARD_FUNCTION] = int(ffi.cast("intptr_t", ffi.addressof(lib, "ZSTD_decompressDCtx")))
    return workspace
