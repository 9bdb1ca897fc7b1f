"""Just-in-time compilation of kernels for this processor, with llvmlite.

Compiling every kernel this way takes less time than loading Numba's cache, and leaves nothing on disk. See
journal/decisions/kernel-compilation.md.
"""

import ctypes
import threading
from collections.abc import Callable
from typing import Any

import numpy as np
from llvmlite import binding, ir

from experiments.llvmlite_kernels.simd import CURRENT_BUILDER, Array, Value

_ELEMENT_TYPES = {
    np.dtype(np.float32): ir.FloatType(),
    np.dtype(np.float64): ir.DoubleType(),
    np.dtype(np.uint8): ir.IntType(8),
    np.dtype(np.int64): ir.IntType(64),
}
_SCALAR_TYPES = {int: (ir.IntType(64), ctypes.c_int64), float: (ir.DoubleType(), ctypes.c_double)}
_COMPILATION_LOCK = threading.Lock()


class Kernel:
    """Decorates a function written in the language of `simd.py`. It is compiled once for each set of argument types.

    Arguments are C-contiguous arrays, `int` and `float`. The machine code runs without the GIL.
    """

    def __init__(self, emit_body: Callable[..., None]) -> None:
        self._emit_body = emit_body
        self._functions: dict[tuple[Any, ...], Any] = {}

    def __call__(self, *arguments: np.ndarray | float) -> None:
        signature: list[Any] = []
        values: list[float] = []
        for argument in arguments:
            if not isinstance(argument, np.ndarray):
                signature.append(type(argument))
                values.append(argument)
            elif argument.flags.c_contiguous:
                signature.append((argument.dtype, argument.ndim))
                values += argument.ctypes.data, *argument.shape
            else:
                raise ValueError(f"expected a C-contiguous array, got strides {argument.strides}")
        (self._functions.get(tuple(signature)) or self._compile(tuple(signature)))(*values)

    def _compile(self, signature: tuple[Any, ...]) -> Any:
        with _COMPILATION_LOCK:
            if signature not in self._functions:
                self._functions[signature] = _compile_function(self._emit_body, signature)
            return self._functions[signature]


def _compile_function(emit_body: Callable[..., None], signature: tuple[Any, ...]) -> Any:
    ir_types, c_types = zip(*(pair for kind in signature for pair in _expand_parameter(kind)), strict=True)
    function = ir.Function(ir.Module(), ir.FunctionType(ir.VoidType(), ir_types), emit_body.__name__)
    builder = ir.IRBuilder(function.append_basic_block())
    parameters = iter(function.args)
    arguments = [
        Array(next(parameters), tuple(Value(next(parameters)) for _ in range(kind[1])))
        if isinstance(kind, tuple)
        else Value(next(parameters))
        for kind in signature
    ]
    token = CURRENT_BUILDER.set(builder)
    try:
        emit_body(*arguments)
    finally:
        CURRENT_BUILDER.reset(token)
    builder.ret_void()
    engine = _generate_machine_code(str(function.module))
    native_function: Any = ctypes.CFUNCTYPE(None, *c_types)(engine.get_function_address(function.name))
    native_function.engine = engine  # The engine owns the machine code.
    return native_function


def _expand_parameter(kind: Any) -> list[tuple[Any, Any]]:
    """Return (LLVM type, ctypes type) pairs. An array is passed as its address followed by its shape."""
    if not isinstance(kind, tuple):
        return [_SCALAR_TYPES[kind]]
    dtype, axis_count = kind
    return [(_ELEMENT_TYPES[dtype].as_pointer(), ctypes.c_void_p), *[_SCALAR_TYPES[int]] * axis_count]


def _generate_machine_code(assembly: str) -> Any:
    binding.initialize_native_target()
    binding.initialize_native_asmprinter()
    machine = binding.Target.from_triple(binding.get_process_triple()).create_target_machine(
        cpu=binding.get_host_cpu_name(), features=binding.get_host_cpu_features().flatten(), jit=True
    )
    module = binding.parse_assembly(assembly)
    module.triple, module.data_layout = machine.triple, str(machine.target_data)
    module.verify()
    # The kernels are vectorised as written, so the only optimisation that they need is to keep variables in registers.
    passes = binding.create_new_module_pass_manager()
    passes.add_sroa_pass()
    passes.run(module, binding.create_pass_builder(machine, binding.create_pipeline_tuning_options()))
    engine = binding.create_mcjit_compiler(module, machine)
    engine.finalize_object()
    return engine
