"""C entry points of the kernels. Only `native.py` imports this module, and only if its cache has no machine code.

An entry point receives an address and `MAX_AXIS_COUNT` dimensions for each argument. A scalar is a 0-d array.
"""

import json
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import numba
import numpy as np
from llvmlite import binding
from numba import carray, types

from detnewton.numerics import kernels, store_kernel
from detnewton.numerics.layout import KERNEL_SIGNATURES, MAX_AXIS_COUNT


def compile_machine_code(machine: Any) -> tuple[bytes, bool]:
    """Return an object file with a symbol `<name>_<type codes>` for each signature, and whether it needs no Numba."""
    module = binding.parse_assembly("")
    for signature, (native_name, assembly) in zip(KERNEL_SIGNATURES, _compile_signatures(), strict=True):
        part = binding.parse_assembly(assembly)
        for value in (*part.functions, *part.global_variables):
            if value.name == native_name:
                value.name = "_".join(signature)
            elif not value.is_declaration:
                value.linkage = binding.Linkage.internal
        module.link_in(part)
    # Remove the unreachable code that would report a Python exception.
    passes = binding.create_new_module_pass_manager()
    passes.add_ipsccp_pass()
    passes.add_simplify_cfg_pass()
    passes.add_global_dead_code_eliminate_pass()
    passes.run(module, binding.create_pass_builder(machine, binding.create_pipeline_tuning_options()))
    imported_names = [value.name for value in (*module.functions, *module.global_variables) if value.is_declaration]
    return machine.emit_object(module), all(name.startswith("llvm.") for name in imported_names)


def _compile_signatures() -> list[tuple[str, str]]:
    """The last kernel takes as long as all the others, so a second process compiles it meanwhile."""
    with ThreadPoolExecutor(1) as executor:
        output = executor.submit(subprocess.check_output, [sys.executable, "-P", "-m", __name__])
        others = [_compile_entry_point(*signature) for signature in KERNEL_SIGNATURES[:-1]]
        return [*others, json.loads(output.result().splitlines()[-1])]


def _compile_entry_point(name: str, type_codes: str) -> tuple[str, str]:
    """Return the symbol and the LLVM assembly of an entry of `KERNEL_SIGNATURES`."""
    last_type = np.dtype(type_codes[-1])

    def accumulate_gradients(addresses: Any, dimensions: Any) -> None:
        shapes = carray(dimensions, (9, MAX_AXIS_COUNT))
        kernels.accumulate_gradients(
            carray(addresses[0], (shapes[0, 0], shapes[0, 1], shapes[0, 2]), np.float32),
            carray(addresses[1], (shapes[1, 0], shapes[1, 1], shapes[1, 2]), np.float32),
            carray(addresses[2], shapes[2, 0], np.uint8),
            carray(addresses[3], shapes[3, 0], np.float64),
            carray(addresses[4], shapes[4, 0], np.float64),
            carray(addresses[5], (shapes[5, 0], shapes[5, 1], shapes[5, 2]), np.float64),
            carray(addresses[6], (shapes[6, 0], shapes[6, 1]), np.float64),
            carray(addresses[7], (shapes[7, 0], shapes[7, 1], shapes[7, 2]), np.float64),
            carray(addresses[8], (shapes[8, 0], shapes[8, 1], shapes[8, 2]), np.float32),
        )

    def gather_rows(addresses: Any, dimensions: Any) -> None:
        shapes = carray(dimensions, (6, MAX_AXIS_COUNT))
        kernels.gather_rows(
            carray(addresses[0], (shapes[0, 0], shapes[0, 1], shapes[0, 2]), np.float32),
            carray(addresses[1], shapes[1, 0], np.int64),
            carray(addresses[2], shapes[2, 0], np.float64),
            carray(addresses[3], shapes[3, 0], np.float64),
            carray(addresses[4], shapes[4, 0], np.float64),
            carray(addresses[5], (shapes[5, 0], shapes[5, 1]), last_type),
        )

    def store_columns(addresses: Any, dimensions: Any) -> None:
        shapes = carray(dimensions, (10, MAX_AXIS_COUNT))
        store_kernel.store_columns(
            carray(addresses[0], (shapes[0, 0], shapes[0, 1]), np.int64),
            carray(addresses[1], shapes[1, 0], np.int64),
            carray(addresses[2], 1, np.float64)[0],
            carray(addresses[3], shapes[3, 0], np.int64),
            carray(addresses[4], shapes[4, 0], np.int64),
            carray(addresses[5], shapes[5, 0], np.float64),
            carray(addresses[6], shapes[6, 0], np.float64),
            carray(addresses[7], (shapes[7, 0], shapes[7, 1], shapes[7, 2]), np.float32),
            carray(addresses[8], (shapes[8, 0], shapes[8, 1]), np.float32),
            carray(addresses[9], (shapes[9, 0], shapes[9, 1]), np.float64),
        )

    functions = {function.__name__: function for function in (accumulate_gradients, gather_rows, store_columns)}
    signature = types.void(types.CPointer(types.voidptr), types.CPointer(types.int64))
    entry_point = numba.cfunc(signature, error_model="numpy")(functions[name])
    return entry_point.native_name, entry_point.inspect_llvm()


if __name__ == "__main__":
    print(json.dumps(_compile_entry_point(*KERNEL_SIGNATURES[-1])))
