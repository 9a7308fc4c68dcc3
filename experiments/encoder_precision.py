"""Prints the processor's instruction sets, and the time and error of a MiniLM visit in each precision.

Only the products with frozen weights differ. Guildhall has none in bfloat16, so those run on oneDNN here.
Run it with OMP_NUM_THREADS=1. journal/integer-products.md has the results.
"""

import json
import statistics
import time
from typing import Any, cast
from unittest import mock

import numpy as np
import torch

from experiments.step_recovery import MINILM_FIELDS
from guildhall.accounting.manifest import ModelSpec
from guildhall.backends.compilation.native import Target
from guildhall.backends.compilation.verification import perturb_weights
from guildhall.backends.interface import FloatArray
from guildhall.backends.post_norm.encoder import Encoder
from guildhall.backends.post_norm.kernels import Kernels
from guildhall.data.synthetic import SYNTHETIC_TASKS, create_validation_set
from guildhall.models.factory import build_stored_model
from guildhall.models.options import complete_options
from guildhall.models.post_norm import PostNormEncoder
from guildhall.system.runtime import configure_allocator

FLAGS = "+avx2", "+avxvnni", "+avx512f", "+avx512vnni", "+avx512bf16", "+amx-bf16"
AVX2_TARGET = Target(cpu="haswell", features="+avx,+avx2,+fma")
SAMPLE_COUNT = 10
REPEAT_COUNT = 15


class BFloat16Kernels(Kernels):
    def pack_weights(self, weights: FloatArray) -> Any:
        return torch.ops.mkldnn._reorder_linear_weight(torch.tensor(weights.T).bfloat16().contiguous())

    def multiply_rows(self, rows: FloatArray, panels: Any, addend: FloatArray) -> FloatArray:
        product = torch.ops.mkldnn._linear_pointwise(
            torch.from_numpy(rows).bfloat16(), panels, None, "none", [], ""
        )
        return cast(FloatArray, (product + torch.from_numpy(addend)).numpy())


def measure_precisions() -> None:
    configure_allocator()
    flags = [flag for flag in FLAGS if flag in Target().features.split(",")]
    print(json.dumps({"cpu": Target().cpu, "flags": flags}))
    model = build_stored_model(complete_options(ModelSpec(tasks=SYNTHETIC_TASKS, **MINILM_FIELDS)))
    structure = cast(PostNormEncoder, model.module.encoder).describe_structure()
    encoders = {
        "float32": Encoder(model, structure, Target()),
        "int16": Encoder(model, structure, Target(), uses_integers=True),
        "float32, AVX2": Encoder(model, structure, AVX2_TARGET),
        "int16, AVX2": Encoder(model, structure, AVX2_TARGET, uses_integers=True),
    }
    if torch.ops.mkldnn._is_mkldnn_bf16_supported():
        with mock.patch("guildhall.backends.post_norm.encoder.Kernels", BFloat16Kernels):
            encoders["bfloat16"] = Encoder(model, structure, Target())
    weights, batch = perturb_weights(model), create_validation_set(model.spec, 0, SAMPLE_COUNT, 6)
    cut_gradient = np.random.default_rng(0).standard_normal((SAMPLE_COUNT, *model.cut_shape), np.float32)
    durations: dict[str, list[float]] = {name: [] for name in encoders}
    gradients = {}
    for _ in range(REPEAT_COUNT):
        for name, encoder in encoders.items():
            start_time, gradients[name] = time.process_time(), np.zeros_like(weights)
            _, run_backward = encoder.run_adapted_layers(
                weights, batch, encoder.run_frozen_layers(batch), True
            )
            run_backward(cut_gradient, gradients[name])
            durations[name].append(time.process_time() - start_time)
    for name, gradient in gradients.items():
        error = np.linalg.norm(gradient - gradients["float32"]) / np.linalg.norm(gradient)
        milliseconds = round(1000 * statistics.median(durations[name]), 1)
        print(json.dumps({"products": name, "milliseconds": milliseconds, "error": f"{error:.1e}"}))


if __name__ == "__main__":
    measure_precisions()
