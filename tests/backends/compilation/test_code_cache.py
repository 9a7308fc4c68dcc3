import ctypes
import os
import struct
import time
from unittest.mock import Mock

import numpy as np
import pytest

from guildhall.backends.compilation import native
from guildhall.backends.compilation.code_cache import CODE_CACHE_VARIABLE, MAX_UNUSED_SECONDS
from guildhall.backends.compilation.ir import Access, Axis, Buffer, Kernel, Source
from guildhall.backends.compilation.native import NativeFunction, Target, compile_assembly


def run_constant_function(value, target):
    engine = compile_assembly(f"define i32 @run() {{ ret i32 {value} }}", target)
    return ctypes.CFUNCTYPE(ctypes.c_int32)(engine.get_function_address("run"))()


def copy_matrix(is_transposed):
    """The two kernels differ only in which of two equal axes each stride belongs to."""
    source, output = Buffer(4, Source.SAMPLES), Buffer(4, Source.SAMPLES)
    axes = [Axis(2), Axis(2)]
    load = Access(source, 0, tuple(zip(axes[::-1] if is_transposed else axes, (2, 1), strict=True)))
    kernel = Kernel(Access(output, 0, tuple(zip(axes, (2, 1), strict=True))), load)
    arrays = [np.arange(4, dtype=np.float32), np.zeros(4, np.float32)]
    NativeFunction([kernel], [source, output], Target(lane_count=1)).run_in_order(arrays, 1)
    return arrays[1].tolist()


def test_code_is_generated_once_by_default_for_equal_kernels(tmp_path, monkeypatch):
    monkeypatch.delenv(CODE_CACHE_VARIABLE)
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path))
    monkeypatch.setattr(native, "generate_kernel", Mock(wraps=native.generate_kernel))
    for _ in range(2):
        assert copy_matrix(is_transposed=False) == [0, 1, 2, 3]
        assert copy_matrix(is_transposed=True) == [0, 2, 1, 3]
    assert native.generate_kernel.call_count == 2


def test_machine_code_is_reused_only_for_the_same_assembly_and_cpu(tmp_path, monkeypatch):
    monkeypatch.setenv(CODE_CACHE_VARIABLE, str(tmp_path))
    assert run_constant_function(1, Target()) == 1
    (first_path,) = tmp_path.iterdir()
    assert run_constant_function(2, Target()) == 2
    (second_path,) = set(tmp_path.iterdir()) - {first_path}
    assert run_constant_function(1, Target(cpu="generic")) == 1
    assert len(list(tmp_path.iterdir())) == 3

    second_path.replace(first_path)

    assert run_constant_function(1, Target()) == 1


def test_directory_that_is_shared_or_cannot_be_created_is_not_used(tmp_path, monkeypatch):
    tmp_path.chmod(0o777)
    for directory in (tmp_path, f"{os.devnull}/code"):
        monkeypatch.setenv(CODE_CACHE_VARIABLE, str(directory))
        assert run_constant_function(1, Target()) == 1
    assert not list(tmp_path.iterdir())


def test_only_unused_code_expires(tmp_path, monkeypatch):
    monkeypatch.setenv(CODE_CACHE_VARIABLE, str(tmp_path))
    run_constant_function(1, Target())
    (unused_path,) = tmp_path.iterdir()
    run_constant_function(2, Target())
    for path in tmp_path.iterdir():
        os.utime(path, 2 * (time.time() - 2 * MAX_UNUSED_SECONDS,))

    run_constant_function(2, Target())
    run_constant_function(3, Target())

    assert not unused_path.exists()
    assert len(list(tmp_path.iterdir())) == 2


@pytest.mark.parametrize(
    "damage_data",
    [
        lambda data: data.replace(struct.pack("<i", 1234567), struct.pack("<i", 1234566)),
        lambda data: data[: len(data) // 2],
        lambda data: bytes(len(data)),
        lambda data: b"",
    ],
    ids=["flipped_bit", "truncated", "zeroed", "empty"],
)
def test_damaged_machine_code_is_compiled_again(tmp_path, monkeypatch, damage_data):
    monkeypatch.setenv(CODE_CACHE_VARIABLE, str(tmp_path))
    run_constant_function(1234567, Target())
    (path,) = tmp_path.iterdir()
    data = path.read_bytes()
    path.write_bytes(damage_data(data))

    assert run_constant_function(1234567, Target()) == 1234567
    assert path.read_bytes() == data
