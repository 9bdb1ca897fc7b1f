"""Calls into the Numba kernels, through a cache of their machine code.

Importing Numba and reading its own cache takes about a second. This cache needs only llvmlite's loader, so Numba is
imported only to fill it. See journal/decisions/kernel-compilation.md.
"""

import contextlib
import ctypes
import hashlib
import os
import threading
from array import array
from functools import cache
from pathlib import Path
from typing import Any

import msgspec
import numpy as np

from detnewton.errors import InputError
from detnewton.files import write_atomically
from detnewton.numerics.ids.signatures import ID_KERNELS
from detnewton.numerics.jit.libraries import LIBRARIES, find_library
from detnewton.numerics.layout import MAX_AXIS_COUNT

_SOURCE_MODULES = (
    *(f"numerics.{name}" for name in ("layout", "limits", "native")),
    *(
        f"numerics.jit.{name}"
        for name in ("compilation", "entry_points", "intrinsics", "matrix_intrinsics", "memory_access")
    ),
    *(f"numerics.jit.{name}" for name in ("store_intrinsics", "tile_intrinsics", "tile_kernels")),
    *(f"numerics.jit.{name}" for name in ("hessian_kernel", "kernels", "row_kernels", "sketch_kernel", "store_kernel")),
    *(f"readers.parquet.kernels.{name}" for name in ("checksum", "fields", "intrinsics", "pages", "snappy", "thrift")),
    *(f"readers.parquet.kernels.{name}" for name in ("columns", "lists", "loading", "runs", "values")),
    *(f"readers.parquet.kernels.{name}" for name in ("footer_fields", "footers")),
)
_ENTRY_POINT_TYPE = ctypes.CFUNCTYPE(None, ctypes.c_void_p, ctypes.c_void_p)
_CHECKSUM_BYTES = 32
_LOAD_LOCK = threading.Lock()


def call_kernel(name: str, *arguments: np.ndarray | float) -> None:
    """Run the kernel `name` without the GIL. Arrays must be C-contiguous."""
    arrays = list(map(np.asarray, arguments))  # It keeps the scalars' arrays alive during the call.
    addresses, dimensions, type_codes = array("Q"), array("q"), ""
    for argument in arrays:
        if not argument.flags.c_contiguous:
            raise ValueError(f"the arguments of {name} must be C-contiguous, got strides {argument.strides}")
        addresses.append(argument.ctypes.data)
        dimensions.extend(argument.shape + (0,) * (MAX_AXIS_COUNT - argument.ndim))
        type_codes += argument.dtype.char
    load_kernels(find_library(name))[name, type_codes](addresses.buffer_info()[0], dimensions.buffer_info()[0])


def load_kernels(library: str = "dense") -> dict[tuple[str, str], Any]:
    """Return the function of each entry of `LIBRARIES[library]`, compiling them if the cache lacks them."""
    with _LOAD_LOCK:
        return _load_engine(library)[1]


def load_cached_kernels(library: str) -> bool:
    """Load `library` and return True, unless it needs compiling, llvmlite is absent, or the system forbids a JIT."""
    try:
        from llvmlite import binding

        if _read_cache(_find_cache_path(library)) is None:
            return False
        binding.check_jit_execution()
    except (ImportError, OSError):
        return False
    return bool(load_kernels(library))


def _find_cache_path(library: str) -> Path:
    from detnewton.numerics.jit.compilation import create_target_machine, describe_processor

    return _get_cache_path(f"{create_target_machine().triple} {describe_processor()}", library)


@cache
def _load_engine(library: str) -> tuple[Any, dict[tuple[str, str], Any]]:
    """Return the engine, which owns the machine code, and the functions. A replica never needs these imports."""
    from llvmlite import binding

    from detnewton.numerics.jit.compilation import compile_kernels, create_target_machine

    machine, signatures = create_target_machine(), LIBRARIES[library]
    path = _find_cache_path(library)
    if (content := _read_cache(path)) is not None:
        object_files = msgspec.msgpack.decode(content, type=list[bytes])
    else:
        object_files, is_self_contained = compile_kernels(library)
        if is_self_contained:
            _write_cache(path, msgspec.msgpack.encode(object_files))
        else:
            from detnewton.numerics.jit.entry_points import compile_object_file

            compile_object_file(*signatures[-1])  # It registers Numba's symbols in this process.
    engine = binding.create_mcjit_compiler(binding.parse_assembly(""), machine)
    for object_file in object_files:
        engine.add_object_file(binding.ObjectFileRef.from_data(object_file))
    engine.finalize_object()
    return engine, {key: _ENTRY_POINT_TYPE(engine.get_function_address("_".join(key))) for key in signatures}


def _get_cache_path(target: str, library: str = "dense") -> Path:
    """Return a path that changes with the sources and the target. The code needs no library, whatever compiled it."""
    options = sorted(item for item in os.environ.items() if item[0].startswith("NUMBA_"))
    # A process that outlives an upgrade reads the new sources, but compiles only the kernels that it has imported.
    digest = hashlib.sha256(repr((target, options, LIBRARIES[library])).encode())
    id_modules = ["numerics.ids.signatures", "model.ids.keys", *ID_KERNELS] if library == "ids" else []
    for name in (*_SOURCE_MODULES, *id_modules):
        digest.update(Path(__file__).parents[1].joinpath(*name.split(".")).with_suffix(".py").read_bytes())
    directory = os.environ.get("XDG_CACHE_HOME") or os.path.expanduser("~/.cache")
    return Path(directory, "detnewton", f"kernels-{digest.hexdigest()[:32]}.bin")


def _read_cache(path: Path) -> bytes | None:
    """Return None unless the file is intact, and is part of the package or writable only by this user."""
    installed_path = Path(__file__).with_name(path.name)
    for candidate in installed_path, path:
        with contextlib.suppress(OSError), candidate.open("rb") as file:
            status, checksum, machine_code = os.fstat(file.fileno()), file.read(_CHECKSUM_BYTES), file.read()
            is_private = status.st_uid == os.geteuid() and not status.st_mode & 0o022
            if (is_private or candidate == installed_path) and checksum == hashlib.sha256(machine_code).digest():
                return machine_code
    return None


def _write_cache(path: Path, machine_code: bytes) -> None:
    """A failure only makes the next process compile again."""
    with contextlib.suppress(OSError, InputError):
        path.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
        write_atomically(path, hashlib.sha256(machine_code).digest() + machine_code, is_durable=False, mode=0o600)
