"""Prints the time and the error of MiniLM's passes with plain products and with Winograd's.

The passes run on every core at once. Run it with OMP_NUM_THREADS=1 and OPENBLAS_NUM_THREADS=1.
journal/encoder-products.md has the results.
"""

import json
import multiprocessing
import statistics
import time
from collections import defaultdict
from typing import cast
from unittest import mock

import numpy as np

from experiments.step_recovery import MINILM_FIELDS
from guildhall.accounting.manifest import ModelSpec
from guildhall.backends.compilation.native import Target
from guildhall.backends.compilation.verification import perturb_weights
from guildhall.backends.interface import FloatArray
from guildhall.backends.post_norm import products
from guildhall.backends.post_norm.encoder import Encoder
from guildhall.data.synthetic import SYNTHETIC_TASKS, create_validation_set
from guildhall.models.factory import build_stored_model
from guildhall.models.options import complete_options
from guildhall.models.post_norm import PostNormEncoder
from guildhall.system.limits import count_available_cores
from guildhall.system.runtime import configure_allocator

SAMPLE_COUNT = 10
REPEAT_COUNT = 3
SECONDS_PER_REPEAT = 2.0


class Visit:
    def __init__(self, cpus: tuple[str, ...], dtype: type[np.floating]) -> None:
        """cpus replaces WINOGRAD_CPUS."""
        model = build_stored_model(complete_options(ModelSpec(tasks=SYNTHETIC_TASKS, **MINILM_FIELDS)))
        structure = cast(PostNormEncoder, model.module.encoder).describe_structure()
        self._weights = perturb_weights(model).astype(dtype)
        self._batch = create_validation_set(model.spec, 0, SAMPLE_COUNT, 6)
        with mock.patch.object(products, "WINOGRAD_CPUS", cpus):
            self._encoder = Encoder(model, structure, Target(dtype=np.dtype(dtype)))
            # The first backward pass packs its weights.
            self.results = self.run_passes()

    def run_passes(self) -> tuple[FloatArray, FloatArray]:
        states, gradient = self._encoder.run_frozen_layers(self._batch), np.zeros_like(self._weights)
        activations, run_backward = self._encoder.run_adapted_layers(self._weights, self._batch, states, True)
        run_backward(activations, gradient)
        return activations, gradient


VISITS: dict[str, Visit] = {}


def measure_milliseconds(name: str) -> float:
    start_time, count = time.process_time(), 0
    while (seconds := time.process_time() - start_time) < SECONDS_PER_REPEAT:
        VISITS[name].run_passes()
        count += 1
    return 1000 * seconds / count


def compare_products() -> None:
    configure_allocator()
    VISITS.update(plain=Visit((), np.float32), winograd=Visit((Target().cpu,), np.float32))
    expected_results, core_count = Visit((), np.float64).results, count_available_cores()
    durations = defaultdict(list)
    with multiprocessing.get_context("fork").Pool(core_count) as pool:
        for name in [*VISITS] * REPEAT_COUNT:
            results = pool.map(measure_milliseconds, [name] * core_count, 1)
            durations[name].append(round(statistics.mean(results), 1))
    for name, visit in VISITS.items():
        pairs = zip(visit.results, expected_results, strict=True)
        errors = [f"{np.linalg.norm(x - expected) / np.linalg.norm(expected):.1e}" for x, expected in pairs]
        report = {"cpu": Target().cpu, "products": name, "milliseconds": durations[name], "errors": errors}
        print(json.dumps(report))


if __name__ == "__main__":
    compare_products()
