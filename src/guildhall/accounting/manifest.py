"""The fixed definition of a cooperative, and the policies that its operator can change."""

import functools
import math
from collections.abc import Iterable
from typing import Annotated, Literal

import numpy as np
from msgspec import UNSET, Meta, Struct, UnsetType

from guildhall.errors import InvalidInputError

MAX_IDENTIFIER_LENGTH = 63
Identifier = Annotated[str, Meta(pattern=rf"^[a-z0-9][a-z0-9._-]{{0,{MAX_IDENTIFIER_LENGTH - 1}}}$(?!\n)")]
Sha256 = Annotated[str, Meta(pattern=r"^[0-9a-f]{64}$", max_length=64)]
ScoringMethod = Literal["direct", "sampled"]
VisitCodec = Literal["int8", "float32"]

MAX_STALENESS = 8
MAX_PERIOD = 1024

# Unlike a digest, FlatModel.reference_output differs between CPU types by float32 rounding.
ReferenceOutput = Annotated[tuple[float, ...], Meta(max_length=256)]
REFERENCE_OUTPUT_TOLERANCE = 1e-3
PRECISE_OUTPUT_TOLERANCE = 1e-6


def is_same_output(
    first: ReferenceOutput, second: ReferenceOutput, tolerance: float = REFERENCE_OUTPUT_TOLERANCE
) -> bool:
    return len(first) == len(second) and np.allclose(first, second, rtol=0, atol=tolerance)


class Task(Struct, frozen=True, forbid_unknown_fields=True):
    """data.kinds validates the fields that depend on the kind."""

    name: str
    labels: tuple[str, ...] = ()
    # A key of data.kinds.KINDS. UNSET is classification, and is not encoded, so older specs keep their bytes.
    kind: str | UnsetType = UNSET
    # Whether a labelled row that names no task belongs to this one, although several tasks have labels.
    is_default: bool | UnsetType = UNSET
    # The lowest and the highest score of a regression task.
    score_range: tuple[float, float] | UnsetType = UNSET
    # The languages of a pair's first and second text, for files that name their languages.
    languages: tuple[str, str] | UnsetType = UNSET

    def __post_init__(self) -> None:
        if self.is_default is True and self.is_for_text:
            raise ValueError(f"task={self.name!r} has is_default=true, which requires labels")
        if not self.needs_own_head and (self.is_masked == bool(self.labels) or len(self.labels) == 1):
            raise ValueError(f"task={self.name!r} requires either two or more labels or kind='masked-token'")

    @property
    def kind_name(self) -> str:
        return "classification" if self.kind is UNSET else self.kind

    @property
    def is_masked(self) -> bool:
        return self.kind == "masked-token"

    @property
    def is_for_text(self) -> bool:
        """Whether the task learns from unlabelled text."""
        return self.is_masked or self.kind_name.endswith("-language-model")

    @property
    def needs_own_head(self) -> bool:
        return self.kind_name not in ("classification", "masked-token")


class ModelSpec(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True, dict=True):
    """How a process builds the model from locally installed code."""

    # "standin", "huggingface" or "package.module:function".
    factory: str = "standin"
    options: dict[str, bool | int | float | str] = {}
    tasks: Annotated[tuple[Task, ...], Meta(min_length=1)]
    # "hashing", or the name or directory of a Hugging Face tokenizer.
    tokenizer: str = "hashing"
    # The commit of that Hugging Face repository, or the revision of "hashing", for which a stored UNSET is 1.
    # UNSET is not encoded, so older specs keep their bytes.
    revision: str | UnsetType = UNSET
    vocabulary_size: Annotated[int, Meta(ge=2)] = 8192
    sequence_length: Annotated[int, Meta(ge=1)] = 32
    seed: int = 0
    # Only visits use it. 0.02 gains a point of accuracy on small datasets. It is off because memorized rows
    # then keep a gradient, whose disclosure is unmeasured. Set it if all members consent to disclosure; see
    # journal/label-smoothing.md. UNSET is 0.
    label_smoothing: Annotated[float, Meta(ge=0, le=0.5)] | UnsetType = UNSET

    def __post_init__(self) -> None:
        if len(names := [task.name for task in self.tasks if task.is_for_text]) > 1:
            raise ValueError(f"tasks={names} learn from unlabelled text; at most one may")
        if self.label_smoothing and any(task.needs_own_head for task in self.tasks):
            raise ValueError("label_smoothing requires that all tasks are classification or 'masked-token'")
        if len(names := [task.name for task in self.tasks if task.is_default is True]) > 1:
            raise ValueError(f"tasks={names} have is_default=true; at most one may")

    @property
    def default_task_name(self) -> str:
        """The task of a labelled row that names none. Empty if such a row is invalid."""
        names = [task.name for task in self.tasks if task.kind_name == "classification"]
        only_name = names[0] if len(names) == 1 else ""
        return next((task.name for task in self.tasks if task.is_default is True), only_name)

    @functools.cached_property
    def masked_task_index(self) -> int:
        """Without such a task, this is len(tasks), which no valid sample has."""
        return next((index for index, task in enumerate(self.tasks) if task.is_masked), len(self.tasks))

    @functools.cached_property
    def has_masked_task(self) -> bool:
        return self.masked_task_index < len(self.tasks)

    @functools.cached_property
    def text_task_index(self) -> int:
        """The task of unlabelled text. Without one, this is len(tasks)."""
        return next((index for index, task in enumerate(self.tasks) if task.is_for_text), len(self.tasks))

    @functools.cached_property
    def has_text_task(self) -> bool:
        return self.text_task_index < len(self.tasks)

    @functools.cached_property
    def has_task_heads(self) -> bool:
        """If not, each sample has one label, and the trunk returns the logits of all tasks in one row."""
        return any(task.needs_own_head for task in self.tasks)

    @property
    def is_pretrained_language_model(self) -> bool:
        """Whether the only task adapts a pretrained head. See journal/language-model-defaults.md."""
        return self.factory == "huggingface" and all(
            task.is_for_text and task.needs_own_head for task in self.tasks
        )

    @functools.cached_property
    def requires_local_visits(self) -> bool:
        """A split visit would send the targets, which may reveal the text."""
        return self.has_masked_task or self.has_task_heads


class Manifest(Struct, frozen=True, kw_only=True):
    name: str
    model: ModelSpec
    # Covers the parameter layout, frozen weights, tasks and tokenizer.
    model_digest: str
    # Covers the model's code.
    reference_output: ReferenceOutput = ()
    # Covers the model's code in float64, with its gradient and dropout rates. UNSET before release 0.4.0.
    precise_output: ReferenceOutput | UnsetType = UNSET
    # For API servers, which tokenize uploads but build no model. UNSET before release 0.4.0.
    tokenizer_digest: str | UnsetType = UNSET
    # Trainable parameters. The flat vector concatenates them in sorted name order.
    parameter_shapes: dict[str, tuple[int, ...]]
    # Keys the sample permutations, dropout masks and fingerprint projections.
    seed: int
    first_month: str
    time_zone: str = "UTC"
    currency: str = "USD"
    # In the early steps, the held-out loss is measured at multiples of this. It follows the model's cost.
    held_out_interval: Annotated[int, Meta(ge=1)] = 1

    @property
    def parameter_count(self) -> int:
        return sum(map(math.prod, self.parameter_shapes.values()))


class TrainingPolicy(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """Constants of the planner, the update rule and scoring."""

    target_batch_size: Annotated[int, Meta(ge=1, le=1 << 24)] = 4096
    min_quota: Annotated[int, Meta(ge=1, le=65535)] = 2
    # None adapts the quotas to the number of members; see accounting.control.quotas.
    max_quota: Annotated[int, Meta(ge=1, le=65535)] | None = None
    # A distant member is visited once in at most this many steps, for that many times its quota. With 1,
    # every step waits for every member.
    max_period: Annotated[int, Meta(ge=1, le=MAX_PERIOD)] = 128
    # A period adds at most this fraction of the batch to one visit. More lets the others wait less for a very
    # distant member, but its visit then scores less per sample. See journal/period-pay.md.
    max_period_share: Annotated[float, Meta(ge=0, le=1)] = 0.33
    # These two bound the lags in records of format versions 1 and 2. Later records have no lags.
    max_staleness: Annotated[int, Meta(ge=0, le=MAX_STALENESS)] = 0
    max_stale_share: Annotated[float, Meta(ge=0, le=1)] = 0.6
    # The optimizer divides by learning_rate and epsilon in float32, so neither may round to zero.
    learning_rate: Annotated[float, Meta(ge=1e-12, le=10)] = 0.003
    # From this step on, the learning rate falls as 1 / step until it is final_learning_rate_ratio times
    # learning_rate. A ratio of 1 keeps it constant. See journal/incentives.md.
    decay_start_step: Annotated[int, Meta(ge=1, le=1 << 48)] = 120
    final_learning_rate_ratio: Annotated[float, Meta(ge=0.001, le=1)] = 0.1
    # The norm limit is proportional to this and to learning_rate, and does not decay.
    clip_factor: Annotated[float, Meta(gt=0, le=1e12)] = 0.5
    second_moment_rate: Annotated[float, Meta(gt=0, lt=1)] = 0.05
    epsilon: Annotated[float, Meta(ge=1e-12, le=1)] = 1e-5
    # "direct" evaluates each update on the whole draw, which makes its score exact for that draw. It is off
    # because it takes several times the CPU time of a step and moves far less pay than the draw itself does.
    # Turn it on if the members require exact scores; see journal/sampled-scoring.md.
    scoring: ScoringMethod = "sampled"
    # The size at the full learning rate; see learning.step_scoring.compute_subset_size. This default and the
    # next are sized for the payout error of a month, not of one step; see journal/sampled-scoring.md.
    scoring_subset_size: Annotated[int, Meta(ge=1, le=1024)] = 4
    # Each step draws this many samples from the validation pool.
    validation_draw_size: Annotated[int, Meta(ge=2, le=65536)] = 256
    # A month has fewer slow steps, so with sampled scoring their draws grow up to this size, if it is larger.
    max_validation_draw_size: Annotated[int, Meta(ge=0, le=65536)] = 1024
    # By task name, a factor on the loss of that task's drawn samples, and so on the pay for lowering it.
    # Other tasks have 1. Updates and the held-out loss do not depend on it.
    task_weights: dict[str, Annotated[float, Meta(ge=0.001, le=100)]] = {}
    # A member whose rules have more probe samples in total contributes less often; see schedule.py.
    probe_sample_budget: Annotated[int, Meta(ge=64, le=1 << 17)] = 512
    # Whether training pauses once the held-out losses no longer improve; see accounting/steps/convergence.py.
    pause_on_convergence: bool = True
    # Of the weights and the gradient in a visit to a node that is not protected. "float32" is lossless, so a
    # step then equals centralized training. It is off because it moves four times the bytes for the same
    # progress per step; see journal/rounded-visits.md.
    visit_codec: VisitCodec = "int8"

    def __post_init__(self) -> None:
        if self.max_quota is not None and self.min_quota > self.max_quota:
            raise ValueError(f"min_quota={self.min_quota} exceeds max_quota={self.max_quota}")

    def __hash__(self) -> int:
        """A policy is a cache key, and the generated method would fail on task_weights."""
        return hash((self.target_batch_size, self.min_quota, self.max_quota, self.learning_rate))

    def validate_task_names(self, model: ModelSpec, stored_names: Iterable[str] = ()) -> None:
        """stored_names are accepted too: a weight outlasts the model change that removes its task."""
        names = [task.name for task in model.tasks]
        if unknown_names := sorted(self.task_weights.keys() - names - set(stored_names)):
            raise InvalidInputError(f"task_weights has unknown tasks={unknown_names}; the tasks are {names}")


class RetentionPolicy(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """Which model versions replicas keep. Entries are always kept."""

    # None keeps every version.
    keep_latest: Annotated[int, Meta(ge=1)] | None = None
    keep_every: Annotated[int, Meta(ge=1)] | None = None
    keep_month_ends: bool = True
    # Keeps all that a member needs to verify a few consecutive steps: this often, and as each month starts.
    keep_sample_every: Annotated[int, Meta(ge=1)] | None = None
