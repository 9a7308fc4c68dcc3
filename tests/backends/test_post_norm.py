import numpy as np
import pytest
from msgspec.structs import replace

from guildhall.accounting.manifest import Task
from guildhall.backends.compilation.ir import UnsupportedModelError
from guildhall.backends.compilation.native import Target
from guildhall.backends.compilation.verification import perturb_weights
from guildhall.backends.post_norm import backend
from guildhall.backends.post_norm.backend import get_encoder
from guildhall.backends.post_norm.cache import FrozenStateCache
from guildhall.backends.post_norm.encoder import Encoder
from guildhall.backends.post_norm.evaluation import EncoderBatch
from guildhall.backends.selection import get_backend
from guildhall.data.batch import Batch
from guildhall.data.examples import Example, encode_examples
from guildhall.errors import InvalidInputError
from guildhall.learning.evaluation import LossEvaluator
from guildhall.learning.traversal import run_visit
from guildhall.models.factory import build_model
from tests.support.centralized import CentralizedModel, compute_relative_error
from tests.support.models import TEXT_SPEC
from tests.support.pretrained import PRETRAINED_MODEL, require_pretrained_model

SEQUENCE_LENGTH = 40
DEFAULT_OPTIONS = {"adapted_layer_count": 2, "pretrained_dropout": False}


def create_model(
    directory, model_type="bert", options=DEFAULT_OPTIONS, tasks=TEXT_SPEC.tasks, **config_fields
):
    require_pretrained_model()
    import torch
    import transformers

    from guildhall.data.huggingface import fetch_file

    sizes = {"hidden_size": 64, "num_hidden_layers": 3, "num_attention_heads": 2, "intermediate_size": 128}
    config = transformers.AutoConfig.for_model(model_type, vocab_size=30522, **sizes | config_fields)
    torch.manual_seed(0)
    backbone = transformers.AutoModel.from_config(config)
    # Initial biases are 0 and initial attention is uniform, which would hide errors.
    for parameter in backbone.parameters():
        parameter.data += 0.1 * torch.randn_like(parameter)
    backbone.save_pretrained(directory)
    (directory / "tokenizer.json").symlink_to(fetch_file(PRETRAINED_MODEL, "tokenizer.json"))
    fields = {"tokenizer": str(directory), "vocabulary_size": 30522, "sequence_length": SEQUENCE_LENGTH}
    return build_model(replace(TEXT_SPEC, factory="huggingface", options=options, tasks=tasks, **fields))


@pytest.fixture(scope="module")
def model(tmp_path_factory):
    return create_model(tmp_path_factory.mktemp("encoder"))


@pytest.fixture
def batch():
    """Has every length, so it ends at every position of a vector and of a tile, and fills two chunks."""
    random = np.random.default_rng(0)
    lengths = random.permutation(np.arange(1, SEQUENCE_LENGTH + 1, dtype=np.int32))
    # These include RoBERTa's padding token.
    tokens = random.integers(20, size=(len(lengths), SEQUENCE_LENGTH), dtype=np.int32)
    tokens[np.arange(SEQUENCE_LENGTH) >= lengths[:, None]] = 0
    return Batch(tokens, lengths, lengths % 2, lengths // 2 % 2)


def assert_equals_centralized_backpropagation(model, batch):
    weights, reference = perturb_weights(model), CentralizedModel(model)
    expected_gradient = reference.sum_gradients(weights, batch) / len(batch)
    expected_loss = reference.compute_loss(weights, batch)
    evaluator = LossEvaluator(model, batch)
    for dtype, tolerance in (np.float32, 1e-5), (np.float64, 1e-12):
        _, gradient = evaluator.passes.compute_gradient(weights.astype(dtype))
        losses = evaluator.passes.compute_losses(weights.astype(dtype))
        assert compute_relative_error(gradient, expected_gradient) < tolerance
        assert losses.mean() == pytest.approx(expected_loss, abs=tolerance)


@pytest.mark.parametrize(
    ("model_type", "options", "config_fields", "uses_kernels"),
    [
        ("bert", DEFAULT_OPTIONS, {}, True),
        ("bert", {"target_modules": "key,dense", "lora_rank": 3, "pretrained_dropout": False}, {}, True),
        ("distilbert", DEFAULT_OPTIONS, {"hidden_dim": 128}, True),
        # Its visits have dropout, and run eagerly.
        ("roberta", {}, {}, True),
        ("bert", DEFAULT_OPTIONS, {"hidden_act": "gelu_new"}, False),
        ("bert", DEFAULT_OPTIONS, {"hidden_size": 26}, False),
        ("bert", {"target_modules": "word_embeddings,query"}, {}, False),
        ("mpnet", {"adapted_layer_count": 5}, {}, False),
    ],
)
def test_passes_equal_centralized_backpropagation(
    tmp_path, batch, model_type, options, config_fields, uses_kernels
):
    model = create_model(tmp_path, model_type, options, **config_fields)
    expected = CentralizedModel(model).sum_gradients(perturb_weights(model), batch, dropout_seed=3)
    assert compute_relative_error(run_visit(model, perturb_weights(model), batch, 3), expected) < 1e-5
    assert (get_encoder(model, np.float64) is not None) == uses_kernels
    if uses_kernels:
        assert get_backend(model).description.startswith("post-norm")
        assert_equals_centralized_backpropagation(model, batch)


def test_masked_sample_uses_the_state_at_its_mask(tmp_path):
    model = create_model(tmp_path, tasks=(*TEXT_SPEC.tasks, Task("text", kind="masked-token")))
    examples = [Example("The parcel arrived late.", "text", ""), Example("Good", "sentiment", "positive")]
    assert get_backend(model).description.startswith("post-norm")
    assert_equals_centralized_backpropagation(model, encode_examples(model.spec, examples))


@pytest.mark.parametrize(("cpu", "features"), [("haswell", "+avx,+avx2,+fma"), ("x86-64", "+sse2")])
@pytest.mark.parametrize(("dtype", "tolerance"), [(np.float32, 1e-5), (np.float64, 1e-12)])
def test_kernels_for_an_older_cpu_give_the_same_gradient(model, batch, cpu, features, dtype, tolerance):
    if not set(features.split(",")) <= set(Target().features.split(",")):
        pytest.skip(f"this CPU lacks {features}")
    target = Target(cpu=cpu, features=features, dtype=np.dtype(dtype))
    encoder = Encoder(model, model.module.encoder.describe_structure(), target)
    passes = EncoderBatch(model, [encoder], FrozenStateCache(), batch, np.ones(len(batch)))
    _, gradient = passes.compute_gradient(perturb_weights(model).astype(dtype))
    expected = CentralizedModel(model).sum_gradients(perturb_weights(model), batch)
    assert compute_relative_error(gradient, expected) < tolerance


def record_frozen_passes(encoder, monkeypatch):
    run_frozen_layers, row_counts = encoder.run_frozen_layers, []
    monkeypatch.setattr(
        encoder, "run_frozen_layers", lambda x: row_counts.append(len(x)) or run_frozen_layers(x)
    )
    return row_counts


def limit_cache(monkeypatch, byte_count):
    monkeypatch.setattr("guildhall.backends.post_norm.cache.MAX_CACHED_BYTES", byte_count)


def test_frozen_layers_run_once_per_sample_whatever_its_batch(model, batch, monkeypatch):
    encoder, cache = get_encoder(model, np.float32), FrozenStateCache()
    expected = encoder.run_frozen_layers(batch)
    row_counts = record_frozen_passes(encoder, monkeypatch)
    cache.obtain_states(encoder, batch[np.array([7, 3, 7, 20])])
    for _ in range(2):
        np.testing.assert_array_equal(cache.obtain_states(encoder, batch), expected)
    assert row_counts == [3, len(batch) - 3]
    assert len(expected) == batch.lengths.sum()

    # A full cache keeps the most recent samples.
    limit_cache(monkeypatch, int(batch.lengths[-5:].sum()) * expected[0].nbytes)
    for _ in range(2):
        np.testing.assert_array_equal(cache.obtain_states(encoder, batch), expected)
    assert row_counts[2:] == [len(batch) - 5]


@pytest.mark.parametrize(("capacity_ratio", "pass_count"), [(1, 4), (0.5, 8)])
def test_visits_cache_frozen_layers_only_for_a_dataset_that_fits(
    model, batch, monkeypatch, capacity_ratio, pass_count
):
    encoder, weights = get_encoder(model, np.float32), perturb_weights(model)
    limit_cache(monkeypatch, capacity_ratio * encoder.run_frozen_layers(batch).nbytes)
    row_counts, node_backend = record_frozen_passes(encoder, monkeypatch), backend.PostNormBackend(model)
    visits = [batch[:20], batch[20:]] * 4
    gradients = [node_backend.run_visit(weights, samples, 0, None)[1] for samples in visits]
    assert row_counts == [20] * pass_count
    assert len(node_backend._visit_cache._states) == (len(batch) if capacity_ratio == 1 else 0)
    np.testing.assert_array_equal(gradients[:2], gradients[-2:])


@pytest.mark.filterwarnings("error")
@pytest.mark.parametrize("dtype", [np.float32, np.float64])
def test_overflow_gives_no_finite_logit(model, batch, dtype):
    weights = perturb_weights(model).astype(dtype)
    weights[: model.encoder_parameter_count] *= np.finfo(dtype).max / 4
    assert not np.isfinite(LossEvaluator(model, batch).passes.compute_logits(weights)).any()


@pytest.mark.parametrize("length", [0, SEQUENCE_LENGTH + 1])
def test_invalid_length_is_refused_before_a_kernel_reads_it(model, batch, length):
    batch.lengths[3] = length
    with pytest.raises(InvalidInputError, match="lengths must be positive"):
        run_visit(model, perturb_weights(model), batch)


def test_encoder_with_wider_embeddings_never_reaches_a_kernel(tmp_path, batch):
    model = create_model(tmp_path, "electra", embedding_size=256)
    with pytest.raises(UnsupportedModelError, match="has shape="):
        Encoder(model, model.module.encoder.describe_structure(), Target())
    expected = CentralizedModel(model).sum_gradients(perturb_weights(model), batch)
    assert compute_relative_error(run_visit(model, perturb_weights(model), batch), expected) < 1e-5


@pytest.mark.parametrize("has_dropout", [False, True])
def test_dropout_without_a_dropout_layer_follows_the_option(tmp_path, batch, has_dropout):
    options = DEFAULT_OPTIONS | {"pretrained_dropout": has_dropout, "functional_dropout": False}
    model = create_model(tmp_path, "splinter", options, hidden_dropout_prob=0.0)
    weights = perturb_weights(model)
    first, second = (CentralizedModel(model).sum_gradients(weights, batch, dropout_seed=x) for x in (1, 2))
    assert np.array_equal(first, second) != has_dropout
    assert compute_relative_error(run_visit(model, weights, batch, 1), first) < 1e-5


def test_kernels_are_compared_with_eager_execution_on_real_samples(tmp_path, batch, monkeypatch):
    model = create_model(tmp_path)
    assert get_backend(model).description.startswith("post-norm")
    encoder = get_encoder(model, np.float64)
    run_frozen_layers = encoder.run_frozen_layers
    monkeypatch.setattr(encoder, "run_frozen_layers", lambda samples: 1.0001 * run_frozen_layers(samples))

    weights = perturb_weights(model)
    expected = CentralizedModel(model).compute_loss(weights, batch)
    assert LossEvaluator(model, batch).compute_loss_float64(weights) == pytest.approx(expected, abs=1e-12)
    assert get_backend(model).description.startswith("eager")
