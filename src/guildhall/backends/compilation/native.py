"""A kernel sequence as machine code, which processes one block of lane_count samples at a time."""

import hashlib
import os
from collections.abc import Mapping, Sequence
from pathlib import Path

import _cffi_backend
import llvmlite.binding as llvm
import numpy as np

from guildhall.backends.compilation.assembly import SCALAR_TYPES
from guildhall.backends.compilation.codegen import generate_kernel, list_arguments
from guildhall.backends.compilation.ir import Buffer, FloatType, Kernel, Source, UnsupportedModelError
from guildhall.backends.interface import FloatArray
from guildhall.system.durable_files import write_file_atomically

# Names an existing directory in which processes share machine code, which halves a worker's start-up time.
# It is unset by default because whoever can write there runs code in those processes, and nothing deletes old
# files. Set it where the same models start often, as in the tests; see journal/test-suite-time.md.
CODE_CACHE_VARIABLE = "GUILDHALL_CODE_CACHE"
# With larger intermediate results, memory traffic cancels the gain over eager execution.
MAX_WORKSPACE_BYTES = 128 * 2**20
_CACHE_LINE_FLOATS = 16
_FLOAT32 = np.dtype(np.float32)
# cffi releases the GIL during each call, and finds an array's address without running Python code.
_FFI = _cffi_backend.FFI()
_ENTRY_POINT = _FFI.typeof("void (*)(char **, char *, int32_t)")
_ADDRESS = _FFI.typeof("uintptr_t")
_get_pointer = _FFI.from_buffer
_BYTES = _FFI.typeof("char[]")
_allocate_uninitialized = _FFI.new_allocator(should_clear_after_alloc=False)


class Target:
    """A CPU type, by default this machine's. lane_count defaults to the width of its vector registers."""

    def __init__(
        self,
        lane_count: int | None = None,
        cpu: str | None = None,
        features: str = "",
        dtype: FloatType = _FLOAT32,
    ) -> None:
        self.dtype = dtype
        self.cpu = cpu or llvm.get_host_cpu_name()
        self.features = features if cpu else llvm.get_host_cpu_features().flatten()
        flags = self.features.split(",")
        vector_bytes = 64 if "+avx512f" in flags else 32 if "+avx" in flags else 16
        self.vector_size = vector_bytes // dtype.itemsize
        self.lane_count = min(lane_count or self.vector_size, self.vector_size)
        self.register_count = 32 if "+avx512f" in flags or "+neon" in flags else 16


class NativeFunction:
    """Thread-safe. The caller supplies the buffers in parameters; the others are constant or temporary.

    With saved, which requires lane_count=1, one more array follows. It has saved_size elements per sample.
    With has_sample_axis, every kernel runs once and overwrites its output.
    """

    def __init__(
        self,
        kernels: Sequence[Kernel],
        parameters: Sequence[Buffer],
        target: Target,
        saved: Sequence[Buffer] | None = None,
        has_sample_axis: bool = False,
    ) -> None:
        self.saved_offsets: dict[Buffer, int] = {}
        self.saved_size = 0
        for buffer in saved or ():
            self.saved_offsets[buffer] = self.saved_size
            self.saved_size += buffer.size + -buffer.size % _CACHE_LINE_FLOATS
        record = Buffer(self.saved_size, Source.SAMPLES)
        if saved is not None:
            parameters = [*parameters, record]
        buffers = dict.fromkeys(buffer for kernel in kernels for buffer in list_arguments(kernel))
        self._constants = {buffer: buffer.constant for buffer in buffers if buffer.constant is not None}
        self._constant_pointers = list(map(_get_pointer, self._constants.values()))
        self._parameters = parameters
        assembly, workspace_size = _generate_module(
            kernels, [*parameters, *self._constants], target, record, self.saved_offsets, has_sample_axis
        )
        if (byte_count := target.dtype.itemsize * workspace_size) > MAX_WORKSPACE_BYTES:
            raise UnsupportedModelError(f"workspace_bytes={byte_count} exceeds {MAX_WORKSPACE_BYTES}")
        # The generated code aligns the workspace.
        self._workspace_bytes = byte_count + 64
        self._engine = compile_assembly(assembly, target)
        self._entry_point = _FFI.cast(_ENTRY_POINT, self._engine.get_function_address("run"))

    def run(self, arrays: Mapping[Buffer, FloatArray], sample_count: int) -> None:
        """The array of a per-sample buffer has the shape [block_count, buffer.size, lane_count]."""
        self.run_in_order([arrays[buffer] for buffer in self._parameters], sample_count)

    def run_in_order(self, arrays: Sequence[FloatArray], sample_count: int) -> None:
        """arrays are contiguous, and in the order of parameters."""
        pointers = [*map(_get_pointer, arrays), *self._constant_pointers]
        self._entry_point(pointers, _allocate_uninitialized(_BYTES, self._workspace_bytes), sample_count)


def compile_assembly(assembly: str, target: Target, has_variables: bool = False) -> llvm.ExecutionEngine:
    """With has_variables, stack variables first move to registers. The code lives as long as the result."""
    llvm.initialize_native_target()
    llvm.initialize_native_asmprinter()
    # LLVM maps code and constants separately. The small code model aborts the process if they are more
    # than 2 GiB apart, as happens beside PyTorch's CUDA libraries.
    machine = llvm.Target.from_default_triple().create_target_machine(
        target.cpu, target.features, reloc="static", codemodel="large", jit=True
    )
    module = llvm.parse_assembly(assembly)
    if has_variables:
        passes = llvm.create_new_module_pass_manager()
        passes.add_sroa_pass()
        passes.run(module, llvm.create_pass_builder(machine, llvm.create_pipeline_tuning_options()))
    engine = llvm.create_mcjit_compiler(module, machine)
    if directory := os.environ.get(CODE_CACHE_VARIABLE):
        key = repr((llvm.llvm_version_info, target.cpu, target.features, has_variables, assembly))
        path = Path(directory) / f"{hashlib.sha256(key.encode()).hexdigest()}.code"
        engine.set_object_cache(
            lambda _, code: write_file_atomically(path, hashlib.sha256(code).digest() + code),
            lambda _: _read_cached_code(path),
        )
    engine.finalize_object()
    return engine


def _read_cached_code(path: Path) -> bytes | None:
    """The file holds a SHA-256 and the code. After None, LLVM compiles the code and replaces the file."""
    data, digest_size = path.read_bytes() if path.exists() else b"", hashlib.sha256().digest_size
    code = data[digest_size:]
    return code if hashlib.sha256(code).digest() == data[:digest_size] else None


def allocate_aligned(size: int, dtype: FloatType) -> FloatArray:
    array = np.empty(size + _CACHE_LINE_FLOATS, dtype)
    address = int(_FFI.cast(_ADDRESS, _get_pointer(array)))
    start = -(address // dtype.itemsize) % _CACHE_LINE_FLOATS
    return array[start : start + size]


def _generate_module(
    kernels: Sequence[Kernel],
    external: list[Buffer],
    target: Target,
    record: Buffer,
    saved_offsets: Mapping[Buffer, int],
    has_sample_axis: bool,
) -> tuple[str, int]:
    """Return the assembly of run(addresses of external, workspace, sample_count), and the workspace size.

    The buffers of saved_offsets are parts of record, which is then among external.
    """
    lane_count = target.lane_count
    scalar = SCALAR_TYPES[target.dtype.itemsize]
    block_kernels = [k for k in kernels if k.output.buffer.is_per_sample or k.output.buffer in external]
    if has_sample_axis:
        block_kernels = []
    block_buffers = {kernel.output.buffer for kernel in block_kernels}
    scalar_kernels = [kernel for kernel in kernels if kernel.output.buffer not in block_buffers]
    offsets, workspace_size = _plan_workspace(
        scalar_kernels, block_kernels, [*external, *saved_offsets], lane_count
    )
    pointers = {buffer: f"%buffer{index}" for index, buffer in enumerate([*external, *offsets])}
    setup = [f"{pointers[b]} = getelementptr {scalar}, ptr %workspace, i64 {n}" for b, n in offsets.items()]
    loop = []
    for index, buffer in enumerate(external):
        name = pointers[buffer]
        setup += [f"{name}.entry = getelementptr ptr, ptr %table, i64 {index}"]
        setup += [f"{name} = load ptr, ptr {name}.entry"]
        if buffer.is_per_sample:
            loop += [f"{name}.block = getelementptr [{buffer.size} x {scalar}], ptr {name}, i32 %start"]
            pointers[buffer] = f"{name}.block"
    for index, (buffer, offset) in enumerate(saved_offsets.items()):
        pointers[buffer] = f"%saved{index}"
        loop += [f"%saved{index} = getelementptr {scalar}, ptr {pointers[record]}, i64 {offset}"]
    # Repeated layers generate equal text and therefore share one function.
    functions: dict[str, str] = {}
    calls = (setup, scalar_kernels, 1, "poison"), (loop, block_kernels, lane_count, "%is_sample")
    for lines, group, width, mask in calls:
        for kernel in group:
            is_summed = group is block_kernels and not kernel.output.buffer.is_per_sample
            code = generate_kernel(kernel, width, target.register_count, is_summed, target.dtype)
            name = functions.setdefault(code, f"@kernel{len(functions)}")
            arguments = "".join(f", ptr {pointers[buffer]}" for buffer in list_arguments(kernel))
            lines.append(f"call void {name}(<{width} x i1> {mask}, i64 %wide_count{arguments})")
    lines = [
        *(f"define internal void {name}{code}" for code, name in functions.items()),
        "define void @run(ptr %table, ptr %memory, i32 %sample_count) nounwind {\nentry:",
        "%wide_count = zext i32 %sample_count to i64",
        "%unaligned = getelementptr i8, ptr %memory, i64 63",
        "%workspace = call ptr @llvm.ptrmask(ptr %unaligned, i64 -64)",
        *setup,
        "br label %block\nblock:\n%start = phi i32 [0, %entry], [%next, %block]",
        f"%is_sample = call <{lane_count} x i1> @llvm.get.active.lane.mask(i32 %start, i32 %sample_count)",
        *loop,
        f"%next = add i32 %start, {lane_count}\n%is_running = icmp ult i32 %next, %sample_count",
        "br i1 %is_running, label %block, label %end\nend:\nret void\n}",
    ]
    return "\n".join(lines), workspace_size


def _plan_workspace(
    scalar_kernels: Sequence[Kernel], block_kernels: Sequence[Kernel], external: list[Buffer], lane_count: int
) -> tuple[dict[Buffer, int], int]:
    """Return the offset of each temporary buffer and the total size. Reuse keeps a block in the L2 cache."""
    last_readers = {load.buffer: kernel for kernel in block_kernels for load in kernel.loads}
    offsets: dict[Buffer, int] = {}
    live_ranges: dict[Buffer, tuple[int, int]] = {}
    total_size = 0
    for kernel in (*scalar_kernels, *block_kernels):
        buffer = kernel.output.buffer
        if buffer not in offsets and buffer not in external:
            size = buffer.size * (lane_count if buffer.is_per_sample else 1)
            size += -size % _CACHE_LINE_FLOATS
            offset = 0
            for start, end in sorted(live_ranges.values()):
                if offset + size <= start:
                    break
                offset = end
            offsets[buffer], live_ranges[buffer] = offset, (offset, offset + size)
            total_size = max(total_size, offset + size)
        for load in kernel.loads:
            if load.buffer.is_per_sample and last_readers[load.buffer] is kernel:
                live_ranges.pop(load.buffer, None)
    return offsets, total_size
