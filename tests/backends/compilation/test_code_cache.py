import ctypes
import struct

import pytest

from guildhall.backends.compilation.native import CODE_CACHE_VARIABLE, Target, compile_assembly


def run_constant_function(value, target):
    engine = compile_assembly(f"define i32 @run() {{ ret i32 {value} }}", target)
    return ctypes.CFUNCTYPE(ctypes.c_int32)(engine.get_function_address("run"))()


def test_machine_code_is_reused_only_for_the_same_assembly_and_cpu(tmp_path, monkeypatch):
    monkeypatch.setenv(CODE_CACHE_VARIABLE, str(tmp_path))
    assert run_constant_function(1, Target()) == 1
    (first_path,) = tmp_path.iterdir()
    assert run_constant_function(2, Target()) == 2
    (second_path,) = set(tmp_path.iterdir()) - {first_path}

    second_path.replace(first_path)

    assert run_constant_function(1, Target()) == 2
    assert run_constant_function(1, Target(cpu="generic")) == 1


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
