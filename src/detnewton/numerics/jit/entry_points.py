"""C entry points of the kernels. `compilation.py` runs this module as a program, to compile some of them.

An entry point receives an address and `MAX_AXIS_COUNT` dimensions for each argument. A scalar is a 0-d array.
"""

import gc
import importlib
import itertools
import json
import sys
from typing import Any

import numba
import numpy as np
from llvmlite import binding
from numba import types
from numba.extending import intrinsic

from detnewton.numerics.ids.signatures import ID_KERNELS
from detnewton.numerics.jit import hessian_kernel, kernels, row_kernels, sketch_kernel, store_kernel, tile_kernels
from detnewton.numerics.jit.compilation import create_target_machine
from detnewton.numerics.jit.libraries import LIBRARIES
from detnewton.numerics.layout import MAX_AXIS_COUNT
from detnewton.readers.parquet.kernels import columns, footers, lists, loading, thrift

_KERNELS: dict[str, tuple[Any, tuple[int, ...]]] = {
    "store_columns": (store_kernel.store_columns, (1, 2, 1)),
    "accumulate_gradients": (kernels.accumulate_gradients, (1, 2, 1, 1, 1, 2, 2, 2, 2)),
    "accumulate_hessian": (hessian_kernel.accumulate_hessian, (1, 1, 1, 1, 1, 1, 2, 2, 2, 2, 1)),
    "gather_rows": (kernels.gather_rows, (1, 1, 1, 1, 1, 1, 2)),
    "summarize_columns": (tile_kernels.summarize_columns, (1, 1, 1, 1, 1, 2)),
    "copy_rows": (tile_kernels.copy_rows, (1, 1, 1, 1, 1, 0)),
    "widen_tiles": (tile_kernels.widen_tiles, (1, 1, 3)),
    "hash_values": (store_kernel.hash_values, (1, 0, 1)),
    "load_columns": (loading.load_columns, (2, 3, 1, 1, 1, 1, 1, 1, 1)),
    "decode_columns": (columns.decode_columns, (3, 1, 1, 1, 1)),
    "decode_list_pages": (lists.decode_list_pages, (1, 1, 1, 1, 1, 1, 1, 2, 2)),
    "sketch_column": (sketch_kernel.sketch_column, (1, 1, 1, 1)),
    "read_footer": (thrift.read_footer, (1, 0, 1, 2, 2, 1)),
    "rewrite_row_groups": (footers.rewrite_row_groups, (1, 2, 1, 2, 2, 1)),
    "compute_curvatures": (row_kernels.compute_curvatures, (1, 1, 1)),
    "mark_extreme_rows": (tile_kernels.mark_extreme_rows, (1, 1, 2, 1)),
    "measure_movement": (row_kernels.measure_movement, (1, 1, 1, 1)),
}
"""Each kernel, and the axis count of each of its arguments."""


def compile_object_file(name: str, type_codes: str) -> tuple[bytes, bool]:
    """Return an object file with the symbol `<name>_<type_codes>`, and whether it needs no symbol of Numba."""
    native_name, assembly = _compile_entry_point(name, type_codes)
    # Once inlined, Numba's reference counting disappears, because no array has an owner.
    module, machine = binding.parse_assembly(assembly.replace(" noinline", " alwaysinline")), create_target_machine()
    for value in (*module.functions, *module.global_variables):
        if value.name == native_name:
            value.name = f"{name}_{type_codes}"
        elif not value.is_declaration:
            value.linkage = binding.Linkage.internal
            if value.is_function:  # Numba's `forceinline` would inline each helper again at every level of its callers.
                value.add_function_attribute("alwaysinline")
    # This also removes the unreachable code that would report a Python exception.
    builder = binding.create_pass_builder(machine, binding.create_pipeline_tuning_options(speed_level=3))
    builder.getModulePassManager().run(module, builder)
    imported_names = [value.name for value in (*module.functions, *module.global_variables) if value.is_declaration]
    return machine.emit_object(module), all(name.startswith("llvm.") for name in imported_names)


def _find_kernel(name: str) -> tuple[Any, tuple[int, ...]]:
    for module_name, signatures in ID_KERNELS.items():
        if name in signatures:
            module = importlib.import_module(f"detnewton.{module_name}")
            return getattr(module, name), tuple(int(argument[1]) for argument in signatures[name].split())
    return _KERNELS[name]


def _compile_entry_point(name: str, type_codes: str) -> tuple[str, str]:
    """Return the symbol and the LLVM assembly of a kernel signature."""
    kernel, axis_counts = _find_kernel(name)
    cell_types = (numba.from_dtype(np.dtype(code)) for code in type_codes)
    argument_types = [
        types.Array(cell_type, axis_count, "C") if axis_count else cell_type
        for cell_type, axis_count in zip(cell_types, axis_counts, strict=True)
    ]
    unpack_arguments = _define_unpacking(types.Tuple(argument_types))

    def run_kernel(addresses: Any, dimensions: Any) -> None:
        kernel(*unpack_arguments(addresses, dimensions))

    signature = types.void(types.CPointer(types.voidptr), types.CPointer(types.int64))
    entry_point = numba.cfunc(signature, error_model="numpy")(run_kernel)
    return entry_point.native_name, entry_point.inspect_llvm()


def _define_unpacking(tuple_type: Any) -> Any:
    """Return an intrinsic that builds a kernel's arguments. A `numba.carray` for each takes a second to compile."""

    def generate(context: Any, builder: Any, _signature: Any, values: Any) -> Any:
        def load_item(pointer: Any, index: int) -> Any:
            return builder.load(builder.gep(pointer, [context.get_constant(types.int64, index)]))

        arguments = []
        for index, argument_type in enumerate(tuple_type):
            cell_type = getattr(argument_type, "dtype", argument_type)
            data = builder.bitcast(load_item(values[0], index), context.get_data_type(cell_type).as_pointer())
            if cell_type is argument_type:
                arguments.append(context.unpack_value(builder, cell_type, data))
                continue
            shape = [load_item(values[1], index * MAX_AXIS_COUNT + axis) for axis in range(argument_type.ndim)]
            item_size = context.get_constant(types.intp, context.get_abi_sizeof(context.get_data_type(cell_type)))
            strides = list(itertools.accumulate(shape[:0:-1], builder.mul, initial=item_size))[::-1]
            array = context.make_array(argument_type)(context, builder)
            context.populate_array(array, data=data, shape=shape, strides=strides, itemsize=item_size, meminfo=None)
            arguments.append(array._getvalue())
        return context.make_tuple(builder, tuple_type, arguments)

    return intrinsic(lambda _context, addresses, dimensions: (tuple_type(addresses, dimensions), generate))


if __name__ == "__main__":
    gc.disable()
    results = [compile_object_file(*LIBRARIES[sys.argv[1]][int(index)]) for index in sys.argv[2:]]
    print(json.dumps([(code.hex(), is_self_contained) for code, is_self_contained in results]))
    gc.freeze()  # Spares the interpreter's exit a collection.
