"""The noise floor: the least noise in a step's sum that hides the words of each noisy update in it.

A noisy update is one from a node that has not consented to disclosure to members. It has its own noise, and a
norm limit relative to its floor. Supplementary noise raises the step's noise to the highest floor, so no
update depends on the presence of another. A weight is a variance, of which the noise of one undiscounted
sample has SAMPLE_WEIGHT. Weights are integers, so all parties agree. See journal/noise-floor.md.
"""

import math
from collections import Counter
from collections.abc import Collection, Iterable, Mapping
from typing import NamedTuple

from guildhall.accounting.entries import Entries, Status
from guildhall.accounting.manifest import ModelSpec
from guildhall.accounting.records import SupplementaryNoise
from guildhall.formats.entries import DISCOUNT_SCALE, count_used_samples

# Recorded steps depend on these constants.
SAMPLE_WEIGHT = DISCOUNT_SCALE**2
# The standard deviation of a whole batch's noise per element, relative to the step's learning rate.
NOISE_LEVEL = 0.9
# A floor is the noise of at least this many times its visit's samples. A member can subtract its own noise
# from a sum, which is therefore at most the inverse of this.
FLOOR_VISIT_COUNT = 8
# The norm limit of a noisy update before its noise, relative to the norm of the noise at its floor, and to
# that of its own noise. The second applies to small visits, whose few samples would each have a large part.
MAX_SIGNAL_RATIO = 0.3
MAX_OWN_SIGNAL_RATIO = 2
# The custodian always adds at least the highest floor divided by this, which exceeds every update's rounding
# unit. The sum modulo one unit would otherwise lack all updates with that unit, and their noise.
MIN_SUPPLEMENT_DIVISOR = 256
MIN_SAMPLE_COUNT = 1024
UNMEASURED_MIN_SAMPLE_COUNT = 2048
# For adapters on more layers than by default. The input of the first layer is the token embeddings.
EARLY_ADAPTER_MIN_SAMPLE_COUNT = 8192
# The fingerprint of Gaussian noise exceeds this multiple of its norm with a probability below 1e-19.
_FINGERPRINT_TAIL_FACTOR = 5
_DEFAULT_LAYER_COUNT = 3
MINILM_NAME = "sentence-transformers/all-MiniLM-L6-v2"
_ADAPTER_OPTIONS = {"adapted_layer_count": _DEFAULT_LAYER_COUNT, "pretrained_dropout": False}
_COMMON_KINDS = {"classification", "multi-label", "pair-regression", "pair-embedding"}
# By model, the kinds whose words the lower floor hid from the decoders. On the stand-in, it did not hide
# those of tagging and of pair classification. See journal/task-kinds.md.
_MEASURED_KINDS = {
    "standin": _COMMON_KINDS | {"masked-language-model", "causal-language-model"},
    MINILM_NAME: _COMMON_KINDS | {"token-tagging", "pair-classification"},
    "distilbert/distilbert-base-uncased": {"masked-language-model"},
    "EleutherAI/pythia-14m": {"causal-language-model"},
}


class NoiseTerms(NamedTuple):
    """The weight of one update's own noise, and the least weight of a sum that includes the update."""

    weight: int
    floor: int
    # From compute_projection_key. A projected update has neither signal nor noise along its probes'
    # gradients, so its noise hides only the updates with the same key.
    projection_key: bytes = b""


class SupplementWeights(NamedTuple):
    custodian: int
    service: int


def get_min_sample_count(spec: ModelSpec) -> int:
    """Return the samples whose noise is the lowest floor. No policy changes it, because nodes rely on it."""
    layer_count = spec.options.get("adapted_layer_count")
    if spec.factory == "huggingface" and layer_count not in range(1, _DEFAULT_LAYER_COUNT + 1):
        return EARLY_ADAPTER_MIN_SAMPLE_COUNT
    kinds = _MEASURED_KINDS.get(spec.tokenizer if spec.factory == "huggingface" else spec.factory, set())
    is_measured = all(task.kind_name in kinds for task in spec.tasks) and _has_measured_options(spec)
    return MIN_SAMPLE_COUNT if is_measured and not spec.label_smoothing else UNMEASURED_MIN_SAMPLE_COUNT


def _has_measured_options(spec: ModelSpec) -> bool:
    if spec.factory != "huggingface":
        return spec.factory == "standin" and not spec.options
    options = dict(spec.options)
    if spec.has_task_heads:
        # The optimizer's scale cancels the factor that lora_alpha puts on a gradient.
        options.pop("lora_alpha", None)
        options.pop("functional_dropout", None)
        if options.get("target_modules") == "all-linear":
            del options["target_modules"]
    return options == _ADAPTER_OPTIONS


def count_floor_samples(spec: ModelSpec, sample_count: int) -> int:
    """Return the number of samples whose noise is the floor of an undiscounted visit of sample_count."""
    return max(get_min_sample_count(spec), FLOOR_VISIT_COUNT * sample_count)


def compute_weight(sample_count: int, discount: int = 0) -> int:
    """A discount shrinks an update and its noise, so it lowers a variance quadratically."""
    return sample_count * (DISCOUNT_SCALE - discount) ** 2


def compute_noise_terms(
    spec: ModelSpec, sample_count: int, discount: int, projection_key: bytes = b""
) -> NoiseTerms:
    floor_count = count_floor_samples(spec, sample_count)
    weights = compute_weight(sample_count, discount), compute_weight(floor_count, discount)
    return NoiseTerms(*weights, projection_key)


def compute_deviation(learning_rate: float, batch_size: int, weight: int = SAMPLE_WEIGHT) -> float:
    """Return the standard deviation per element of noise with weight."""
    return scale_deviation(NOISE_LEVEL * learning_rate / math.sqrt(batch_size), weight)


def scale_deviation(sample_deviation: float, weight: int) -> float:
    return sample_deviation * math.sqrt(weight / SAMPLE_WEIGHT)


def is_noise_fingerprint(fingerprint: Iterable[float], deviation: float, parameter_count: int) -> bool:
    """Return whether noise with deviation can explain fingerprint, whose norm estimates that of a vector."""
    return math.hypot(*fingerprint) <= _FINGERPRINT_TAIL_FACTOR * deviation * math.sqrt(parameter_count)


def compute_supplement_weights(
    protected_terms: Collection[NoiseTerms], operator_terms: Collection[NoiseTerms] = ()
) -> SupplementWeights:
    """The service knows the noise of operator_terms, so that does not count toward the custodian's sum."""
    min_weight = max((terms.floor for terms in protected_terms), default=0) // MIN_SUPPLEMENT_DIVISOR
    custodian_weight = max(_compute_shortfall(protected_terms), min_weight)
    service_weight = _compute_shortfall(operator_terms, [*protected_terms, NoiseTerms(custodian_weight, 0)])
    # The protected sum is a multiple of the step's unit, so it hides no update with less noise than that.
    if protected_terms and any(0 < terms.weight < SAMPLE_WEIGHT for terms in operator_terms):
        service_weight = max(service_weight, SAMPLE_WEIGHT)
    return SupplementWeights(custodian_weight, service_weight)


def derive_supplement_weights(
    spec: ModelSpec, entries: Entries, projection_keys: Mapping[int, bytes]
) -> SupplementWeights:
    """Return the supplementary noise that a step with entries requires. The keys are by member index."""
    noisy = entries[(entries["status"] == Status.APPLIED) & (entries["has_noise"] > 0)]
    terms: tuple[list[NoiseTerms], list[NoiseTerms]] = ([], [])
    columns = noisy["member_index"], noisy["is_protected"], count_used_samples(noisy), noisy["discount"]
    for index, is_protected, count, discount in zip(*(column.tolist() for column in columns), strict=True):
        key = projection_keys.get(index, b"")
        terms[not is_protected].append(compute_noise_terms(spec, count, discount, key))
    return compute_supplement_weights(*terms)


def sum_weights(entries: Entries) -> int:
    """Return the sum of compute_weight over the applied ones of entries."""
    applied = entries[entries["status"] == Status.APPLIED]
    return sum(map(compute_weight, count_used_samples(applied).tolist(), applied["discount"].tolist()))


def sum_noise_weights(entries: Entries, supplements: Iterable[SupplementaryNoise]) -> int:
    """Return the weight of all noise in a step."""
    return sum_weights(entries[entries["has_noise"] > 0]) + sum(noise.weight for noise in supplements)


def count_admitted_members(min_member_counts: Iterable[int], other_member_count: int = 0) -> int:
    """Return the size of the largest sum that satisfies the min_member_count of each of its nodes.

    That sum has other_member_count members, and exactly the nodes whose value is at most the result.
    """
    sizes = enumerate(sorted(min_member_counts), other_member_count + 1)
    return max((size for size, min_count in sizes if min_count <= size), default=other_member_count)


def _compute_shortfall(terms: Collection[NoiseTerms], other_terms: Iterable[NoiseTerms] = ()) -> int:
    """Return what the worst hidden of terms lacks of their highest floor. other_terms only add noise."""
    weights = Counter[bytes]()
    for each in (*terms, *other_terms):
        weights[each.projection_key] += each.weight
    shared_weight = weights.pop(b"", 0)
    floor = max((each.floor for each in terms), default=0)
    keys = {each.projection_key for each in terms}
    return max(0, floor - shared_weight - min((weights[key] for key in keys), default=0))
