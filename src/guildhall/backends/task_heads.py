"""The backend of a model with task heads. Heads and losses run eagerly, and the encoder may run on kernels.

See journal/task-kinds.md.
"""

import contextlib
import functools
import logging
import math
from collections.abc import Callable, Iterator, Sequence
from typing import NamedTuple, cast

import numpy as np
import torch
from torch import Tensor
from torch.nn import functional

from guildhall.backends.compilation.ir import UnsupportedModelError
from guildhall.backends.compilation.native import Target
from guildhall.backends.compilation.verification import check_result, create_check_batch, perturb_weights
from guildhall.backends.compiled import CompiledBackend
from guildhall.backends.frozen_products import FrozenProductMode, FrozenProducts, create_frozen_products
from guildhall.backends.interface import (
    Backpropagation,
    BackwardPass,
    CutTensor,
    FloatArray,
    Losses,
    SampleEvaluation,
)
from guildhall.backends.passes import backpropagate_gradient
from guildhall.backends.post_norm.backend import CHECK_ROWS, PERIODIC_CHECK_SAMPLE_COUNT
from guildhall.backends.post_norm.cache import FrozenStateCache
from guildhall.backends.post_norm.encoder import Encoder
from guildhall.data.batch import Batch, Indexes
from guildhall.data.hashing import derive_seed
from guildhall.data.kinds import group_rows
from guildhall.data.kinds.base import Readout, TaskKind
from guildhall.data.synthetic import create_probe
from guildhall.errors import InvalidInputError
from guildhall.formats.weights import Vector
from guildhall.models.flat import FlatModel
from guildhall.models.post_norm import PostNormEncoder

# The float64 softmax over more classes would take a large part of a float32 pass.
MAX_FLOAT64_CLASS_COUNT = 1024

logger = logging.getLogger(__name__)


class _Chunk(NamedTuple):
    """Samples of one task that pass through the model together."""

    kind: TaskKind
    rows: Indexes
    readout: Readout


class _ChunkPass(NamedTuple):
    states: Tensor
    outputs: Tensor
    # Adds the gradient of a scalar that depends on outputs to a flat vector.
    add_gradient: Callable[[Tensor, FloatArray], None]


class TaskHeadBackend(CompiledBackend):
    """Every visit is local, so nothing runs the trunk alone."""

    def __init__(self, model: FlatModel, permits_kernels: bool) -> None:
        super().__init__(model, PERIODIC_CHECK_SAMPLE_COUNT)
        # Other heads are small, so only these models spend much time in eager products.
        self._permits_products = permits_kernels and model.spec.has_text_task
        self._permits_kernels = permits_kernels and isinstance(model.module.encoder, PostNormEncoder)
        self._cache = FrozenStateCache()
        self._visit_cache = FrozenStateCache(stores_only_repeats=True)

    @property
    def description(self) -> str:
        if self._get_kernels(np.float32) is None:
            suffix = f" products {Target().cpu}" if self._get_products(np.float32) else ""
            return self._eager.description + suffix
        return f"post-norm torch-{torch.__version__} {Target().cpu}"

    def prepare_encoder(self) -> None:
        self._prepare_passes(np.float32)

    def prepare_trunk(self) -> None:
        pass

    def prepare_evaluation(self) -> None:
        self._prepare_passes(np.float32)
        self._prepare_passes(np.float64)

    prepare_visit = prepare_encoder_visit = prepare_encoder

    def run_encoder(self, weights: Vector, batch: Batch, dropout_seed: int) -> tuple[CutTensor, BackwardPass]:
        """The result serves only to compare samples, so it has no dropout and no backward pass."""
        states, _ = self._run_states(weights, batch, None, saves=False)

        def run_backward(cut_gradient: CutTensor) -> Vector:
            raise InvalidInputError("a model with task heads has no split visits")

        return _pool_states(torch.from_numpy(states), batch).numpy(), run_backward

    def run_visit(
        self, weights: Vector, batch: Batch, dropout_seed: int, out: Vector | None
    ) -> tuple[CutTensor, Vector]:
        """The activations are each sample's mean state."""
        gradient = np.empty_like(weights) if out is None else out
        gradient[:] = 0
        activations = np.empty((len(batch), *self._model.cut_shape), np.float32)
        for index, chunk in enumerate(split_batch(self._model, batch, dropout_seed)):
            result = self.run_chunk(weights, chunk, derive_seed("chunk", dropout_seed, index), saves=True)
            result.add_gradient(_compute_losses(chunk, result.outputs).sum(), gradient)
            means = _pool_states(result.states.detach(), chunk.readout.sequences)
            activations[chunk.rows] = means[: len(chunk.rows)].numpy()
        return activations, gradient

    def evaluate_encoder(
        self, weights: FloatArray, batch: Batch, saves: bool
    ) -> tuple[FloatArray, Backpropagation]:
        states, backpropagate = self._run_states(weights, batch, None, saves)

        def backpropagate_means(cut_gradient: FloatArray, gradient: FloatArray) -> None:
            shares = cut_gradient / batch.lengths[:, None].astype(weights.dtype)
            backpropagate(shares.repeat(batch.lengths, 0), gradient)

        return _pool_states(torch.from_numpy(states), batch).numpy(), backpropagate_means

    def run_chunk(
        self, weights: FloatArray, chunk: _Chunk, dropout_seed: int | None, saves: bool
    ) -> _ChunkPass:
        """add_gradient requires saves."""
        sequences = chunk.readout.sequences
        state_array, backpropagate = self._run_states(weights, sequences, dropout_seed, saves)
        states = torch.from_numpy(state_array).requires_grad_(saves)
        flat_weights = torch.tensor(weights, requires_grad=saves)
        vectors = chunk.kind.read_vectors(states, chunk.readout)
        head_seed = None if dropout_seed is None else derive_seed("head", dropout_seed)
        parameters = self._model.split_weights(flat_weights)
        with self._create_product_mode(weights):
            outputs = self._model.run_head(parameters, vectors, int(sequences.tasks[0]), head_seed)

        def add_gradient(total: Tensor, gradient: FloatArray) -> None:
            state_gradient, head_gradient = torch.autograd.grad(
                total, [states, flat_weights], materialize_grads=True
            )
            gradient += head_gradient.numpy()
            backpropagate(state_gradient.contiguous().numpy(), gradient)

        return _ChunkPass(states, outputs, add_gradient)

    def _prepare_passes(self, dtype: type) -> None:
        self._get_kernels(dtype)
        if self._get_products(dtype):
            # The first pass packs the matrices, which processes that are forked later then share.
            batch = create_probe(self._model.spec, 0, self._model.spec.text_task_index, 1)
            losses = TaskHeadLosses(self, self._model, batch, np.ones(1))
            losses.compute_gradient(self._model.initial_weights.astype(dtype))

    def _run_states(
        self, weights: FloatArray, sequences: Batch, dropout_seed: int | None, saves: bool
    ) -> tuple[FloatArray, Backpropagation]:
        is_visit = dropout_seed is not None
        if weights.dtype == np.float64 and self._get_kernels(np.float64):
            self._checks.gradient.approve_run(lambda: self._compare_kernels(weights, sequences))
        encoder = self._get_kernels(weights.dtype.type)
        # The kernels do not reproduce PyTorch's dropout masks, which a replay of the visit uses.
        if encoder is None or (is_visit and encoder.has_dropout):
            with self._create_product_mode(weights):
                return _run_eager_states(self._model, weights, sequences, dropout_seed, saves)
        frozen_states = (self._visit_cache if is_visit else self._cache).obtain_states(encoder, sequences)
        return encoder.run_token_layers(weights, sequences, frozen_states, saves)

    def _create_product_mode(self, weights: FloatArray) -> contextlib.AbstractContextManager[object]:
        products = self._get_products(weights.dtype.type)
        return FrozenProductMode(products) if products else contextlib.nullcontext()

    def _get_products(self, dtype: type) -> FrozenProducts | None:
        return create_frozen_products(dtype) if self._permits_products and not self.has_failed else None

    def _get_kernels(self, dtype: type) -> Encoder | None:
        return _create_kernels(self._model, dtype) if self._permits_kernels and not self.has_failed else None

    def _compare_kernels(self, weights: FloatArray, sequences: Batch) -> bool:
        rows = np.random.default_rng().integers(len(sequences), size=PERIODIC_CHECK_SAMPLE_COUNT)
        try:
            if encoder := self._get_kernels(np.float64):
                _check_kernels(self._model, encoder, weights, sequences[rows])
        except UnsupportedModelError as error:
            logger.warning("the model runs eagerly from now on: on real inputs, %s", error)
            self._checks.record_failure()
        return not self.has_failed


class TaskHeadLosses:
    """The BatchLosses of a completed set."""

    def __init__(
        self, backend: TaskHeadBackend, model: FlatModel, batch: Batch, sample_weights: FloatArray
    ) -> None:
        self._backend = backend
        self._chunks = list(split_batch(model, batch, None))
        self._sample_weights = sample_weights

    def compute_losses(self, weights: FloatArray) -> Losses:
        losses = np.empty(len(self._sample_weights))
        for chunk in self._chunks:
            outputs = self._backend.run_chunk(weights, chunk, None, saves=False).outputs
            losses[chunk.rows] = _compute_losses(chunk, outputs).numpy()
        return losses

    def evaluate_samples(self, weights: FloatArray) -> SampleEvaluation:
        losses, untrained_losses = np.empty((2, len(self._sample_weights)))
        metric_sums = []
        for chunk in self._chunks:
            kind, rows, readout = chunk
            outputs = self._backend.run_chunk(weights, chunk, None, saves=False).outputs
            losses[rows] = _compute_losses(chunk, outputs).numpy()
            biases = outputs.new_tensor(kind.list_initial_biases() or [0.0])
            untrained_losses[rows] = _compute_losses(chunk, biases.expand_as(outputs)).numpy()
            sums = kind.sum_predictions(
                kind.compute_logits(outputs, readout).numpy(), readout, losses[rows].sum()
            )
            metric_sums.append((int(readout.sequences.tasks[0]), sums))
        return SampleEvaluation(losses, metric_sums, untrained_losses)

    def compute_updated_losses(self, weights: Vector, updates: Sequence[Vector]) -> Losses:
        return np.array([self.compute_losses(np.add(weights, each, dtype=np.float64)) for each in updates])

    def compute_gradient(self, weights: FloatArray) -> tuple[Losses, FloatArray]:
        losses, gradient = np.empty(len(self._sample_weights)), np.zeros_like(weights)
        for chunk in self._chunks:
            result = self._backend.run_chunk(weights, chunk, None, saves=True)
            chunk_losses = _compute_losses(chunk, result.outputs)
            result.add_gradient(chunk_losses @ torch.from_numpy(self._sample_weights[chunk.rows]), gradient)
            losses[chunk.rows] = chunk_losses.detach().numpy()
        return losses, gradient

    def measure_probe(self, weights: Vector) -> tuple[Losses, FloatArray, float]:
        """No margin for float32 has been derived for these losses."""
        return *self.compute_gradient(weights.astype(np.float64)), math.inf

    def draw_curvature_direction(self, weights: Vector, seed: int) -> FloatArray:
        """Return a random vector whose covariance is the Gauss-Newton matrix of the weighted loss."""
        gradient = np.zeros_like(weights)
        for chunk in self._chunks:
            result, readout = self._backend.run_chunk(weights, chunk, None, saves=True), chunk.readout
            logits = chunk.kind.compute_logits(result.outputs, readout)
            signs = np.empty(logits.shape, np.int8)
            for index, row in enumerate(chunk.rows.tolist()):
                shape = signs[readout.rows == index].shape
                signs[readout.rows == index] = (
                    np.random.default_rng([seed, row]).integers(2, size=shape) * 2 - 1
                )
            # The covariance of these errors is diag(p) - outer(p, p), the Hessian of a cross-entropy.
            probabilities = logits.detach().nan_to_num().softmax(1)
            errors = probabilities.sqrt() * torch.from_numpy(signs)
            errors -= probabilities * errors.sum(1, keepdim=True)
            factors = np.sqrt(readout.weight * self._sample_weights[chunk.rows][readout.rows])
            result.add_gradient((logits * errors).sum(1) @ logits.new_tensor(factors), gradient)
        return gradient

    def compute_outputs(self, weights: FloatArray) -> Iterator[tuple[Indexes, Readout, FloatArray]]:
        """Yield the rows of each chunk, their readout, and the outputs of their head."""
        for chunk in self._chunks:
            yield (
                chunk.rows,
                chunk.readout,
                self._backend.run_chunk(weights, chunk, None, False).outputs.numpy(),
            )


def split_batch(model: FlatModel, batch: Batch, visit_seed: int | None) -> Iterator[_Chunk]:
    for kind, rows in group_rows(model.spec, batch):
        if visit_seed is not None and kind.visit_group_size:
            parts = np.array_split(rows, math.ceil(len(rows) / kind.visit_group_size))
        else:
            token_count = kind.max_chunk_token_count
            # Samples of similar length need little padding.
            rows = rows[np.argsort(batch.lengths[rows], kind="stable")]
            parts = np.split(rows, np.flatnonzero(np.diff(batch.lengths[rows].cumsum() // token_count)) + 1)
        for part in parts:
            yield _Chunk(kind, part, kind.create_readout(batch[part], visit_seed))


def _compute_losses(chunk: _Chunk, outputs: Tensor) -> Tensor:
    """Return each sample's loss in float64. It is 0 for perfect predictions, also of probabilities."""
    readout, targets = chunk.readout, torch.from_numpy(chunk.readout.targets)
    is_small = outputs.shape[1] <= MAX_FLOAT64_CLASS_COUNT
    log_probabilities = chunk.kind.compute_logits(
        outputs.double() if is_small else outputs, readout
    ).log_softmax(1)
    if targets.is_floating_point():
        losses = functional.kl_div(log_probabilities.double(), targets, reduction="none").sum(1)
    else:
        losses = functional.nll_loss(log_probabilities, targets.long(), reduction="none").double()
    return losses.new_zeros(len(chunk.rows)).index_add(
        0, torch.from_numpy(readout.rows), losses * readout.weight
    )


def _pool_states(states: Tensor, sequences: Batch) -> Tensor:
    lengths = torch.from_numpy(sequences.lengths.astype(np.int64))
    sums = states.new_zeros(len(lengths), states.shape[1]).index_add(
        0, torch.repeat_interleave(lengths), states
    )
    return sums / lengths[:, None]


def _run_eager_states(
    model: FlatModel, weights: FloatArray, sequences: Batch, dropout_seed: int | None, saves: bool
) -> tuple[FloatArray, Backpropagation]:
    prefix = torch.tensor(weights[: model.encoder_parameter_count], requires_grad=saves)
    states = model.compute_states(prefix, sequences, dropout_seed)

    def backpropagate(state_gradient: FloatArray, gradient: FloatArray) -> None:
        gradient[: len(prefix)] += backpropagate_gradient(states, torch.from_numpy(state_gradient), [prefix])[
            0
        ].numpy()

    return states.detach().numpy(), backpropagate


@functools.lru_cache(maxsize=4)
def _create_kernels(model: FlatModel, dtype: type) -> Encoder | None:
    """Return None unless the kernels give the states and the gradient of eager execution."""
    try:
        structure = cast(PostNormEncoder, model.module.encoder).describe_structure()
        encoder = Encoder(model, structure, Target(dtype=np.dtype(dtype)))
        batch = create_check_batch(model, is_padded=True)[CHECK_ROWS]
        _check_kernels(model, encoder, perturb_weights(model).astype(dtype), batch)
    except Exception as reason:
        # Another architecture's layers can fail in any way.
        logger.warning("the encoder runs with padding and without a cache: %r", reason)
        return None
    return encoder


def _check_kernels(model: FlatModel, encoder: Encoder, weights: FloatArray, sequences: Batch) -> None:
    """Raises UnsupportedModelError."""
    expected_states, backpropagate_eagerly = _run_eager_states(model, weights, sequences, None, saves=True)
    states, backpropagate = encoder.run_token_layers(
        weights, sequences, encoder.run_frozen_layers(sequences), True
    )
    state_gradient = np.random.default_rng(0).standard_normal(states.shape).astype(weights.dtype)
    gradient, expected_gradient = np.zeros_like(weights), np.zeros_like(weights)
    backpropagate_eagerly(state_gradient, expected_gradient)
    # One member's overflowing update must not disable the kernels for the others.
    if np.isfinite(expected_states).all() and np.isfinite(expected_gradient).all():
        check_result(states, expected_states)
        backpropagate(state_gradient, gradient)
        check_result(gradient, expected_gradient)
