"""The backend for a PostNormEncoder. Whatever its kernels cannot run is left to CompiledBackend."""

import functools
import logging
from typing import cast

import numpy as np
import torch

from guildhall.backends.compilation.native import Target
from guildhall.backends.compilation.verification import check_result, create_check_batch, perturb_weights
from guildhall.backends.compiled import CompiledBackend
from guildhall.backends.eager import EagerBatch, run_split_visit
from guildhall.backends.interface import Backpropagation, BackwardPass, BoundBatch, CutTensor, FloatArray
from guildhall.backends.post_norm.cache import FrozenStateCache
from guildhall.backends.post_norm.encoder import Encoder
from guildhall.backends.post_norm.evaluation import EncoderBatch
from guildhall.data.batch import Batch
from guildhall.formats.weights import Vector
from guildhall.models.flat import FlatModel
from guildhall.models.post_norm import PostNormEncoder

# Of create_check_batch: the shortest sample, and the two with special tokens.
CHECK_ROWS = np.array([0, -2, -1])
# An eager pass takes several times as long as the kernels, and each node's process starts with a check.
PERIODIC_CHECK_SAMPLE_COUNT = 2

logger = logging.getLogger(__name__)


class PostNormBackend(CompiledBackend):
    def __init__(self, model: FlatModel) -> None:
        super().__init__(model, PERIODIC_CHECK_SAMPLE_COUNT)
        self._cache = FrozenStateCache()
        # Most nodes have too many samples to meet one again while it is cached.
        self._visit_cache = FrozenStateCache(stores_only_repeats=True)

    @property
    def description(self) -> str:
        if self._runs_evaluation():
            return f"post-norm torch-{torch.__version__} {Target().cpu}"
        return super().description

    def prepare_encoder(self) -> None:
        if self._get_visit_encoder() is None:
            super().prepare_encoder()

    def prepare_visit(self) -> None:
        self.prepare_encoder()
        self.prepare_trunk()

    def prepare_evaluation(self) -> None:
        if not self._runs_evaluation():
            super().prepare_evaluation()

    def run_encoder(self, weights: Vector, batch: Batch, dropout_seed: int) -> tuple[CutTensor, BackwardPass]:
        encoder = self._get_visit_encoder()
        if encoder is None:
            return super().run_encoder(weights, batch, dropout_seed)
        frozen_states = self._visit_cache.obtain_states(encoder, batch)
        activations, backpropagate = encoder.run_adapted_layers(weights, batch, frozen_states, saves=True)

        def run_backward(cut_gradient: CutTensor) -> Vector:
            gradient = np.zeros_like(weights)
            backpropagate(cut_gradient, gradient)
            return gradient

        return activations, run_backward

    def run_visit(
        self, weights: Vector, batch: Batch, dropout_seed: int, out: Vector | None
    ) -> tuple[CutTensor, Vector]:
        return run_split_visit(self, self._model, weights, batch, dropout_seed, out)

    def evaluate_encoder(
        self, weights: FloatArray, batch: Batch, saves: bool
    ) -> tuple[FloatArray, Backpropagation]:
        if self._runs_evaluation():
            self._checks.gradient.approve_run(lambda: self._compare_kernels(weights, batch))
        if not self._runs_evaluation():
            return super().evaluate_encoder(weights, batch, saves)
        encoder = cast(Encoder, get_encoder(self._model, np.float64))
        return encoder.run_adapted_layers(weights, batch, self._cache.obtain_states(encoder, batch), saves)

    def bind_batch(self, batch: Batch, sample_weights: FloatArray) -> BoundBatch:
        float32, float64 = get_encoder(self._model, np.float32), get_encoder(self._model, np.float64)
        if not (float32 and float64):
            return super().bind_batch(batch, sample_weights)
        bind_kernels = functools.partial(EncoderBatch, self._model, [float32, float64], self._cache)
        return self._bind_checked_batch(bind_kernels, batch, sample_weights)

    def _compare_kernels(self, weights: FloatArray, batch: Batch) -> bool:
        """Compare the activations and their gradient with eager execution, on random samples of batch."""
        generator, encoder = np.random.default_rng(), cast(Encoder, get_encoder(self._model, np.float64))
        samples = batch[generator.integers(len(batch), size=PERIODIC_CHECK_SAMPLE_COUNT)]
        weights, results = np.asarray(weights, np.float64), []
        cut_gradient = generator.standard_normal((len(samples), *self._model.cut_shape))
        for activations, backpropagate in (
            encoder.run_adapted_layers(weights, samples, encoder.run_frozen_layers(samples), saves=True),
            self._eager.evaluate_encoder(weights, samples, saves=True),
        ):
            backpropagate(cut_gradient, gradient := np.zeros_like(weights))
            results.append(np.concatenate([activations, gradient], None))
        self._checks.compare_results(*results)
        return not self.has_failed

    def _runs_evaluation(self) -> bool:
        return not self.has_failed and all(
            get_encoder(self._model, dtype) for dtype in (np.float32, np.float64)
        )

    def _get_visit_encoder(self) -> Encoder | None:
        """The kernels do not reproduce PyTorch's dropout masks, which a replay of the visit uses."""
        encoder = get_encoder(self._model, np.float32)
        return None if encoder is None or encoder.has_dropout else encoder


@functools.lru_cache(maxsize=4)
def get_encoder(model: FlatModel, dtype: type[np.floating]) -> Encoder | None:
    """Return None unless the kernels give the logits and the gradient of eager execution."""
    batch = create_check_batch(model, is_padded=True)[CHECK_ROWS]
    weights, sample_weights = perturb_weights(model).astype(dtype), np.linspace(1, 2, len(batch))
    try:
        structure = cast(PostNormEncoder, model.module.encoder).describe_structure()
        encoder = Encoder(model, structure, Target(dtype=np.dtype(dtype)))
        passes = EncoderBatch(model, [encoder], FrozenStateCache(), batch, sample_weights)
        expected_results = EagerBatch(model, batch, sample_weights).compute_gradient(weights)
        for result, expected in zip(passes.compute_gradient(weights), expected_results, strict=True):
            check_result(result, expected)
    except Exception as reason:
        # Another architecture's layers can fail in any way.
        logger.warning("the encoder runs with padding and without a cache: %r", reason)
        return None
    return encoder
