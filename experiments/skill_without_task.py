"""What the projected rule on a skill without a task costs protected clinics, and what it prevents.

Every clinic has rows of all tasks. The first task is related to the skill, which the model lacks. Updates,
noise, projection, verdicts, scores and the settlement are the product's; there are no shares or discounts.
"""

import json
from dataclasses import dataclass
from pathlib import Path
from typing import Annotated, Literal

import numpy as np
import torch
import typer
from msgspec.structs import replace
from numpy.typing import NDArray

from experiments.datasets import read_clinc_examples
from experiments.pay_report import settle_last_month
from experiments.protected_training import generate_visits
from experiments.protected_updates import add_supplementary_noise, create_directions
from experiments.scoring import Scorer
from guildhall.accounting.control.pay_rules import PayRules
from guildhall.accounting.entries import Entries, Status, create_entries
from guildhall.accounting.manifest import ModelSpec, Task, TrainingPolicy
from guildhall.accounting.profiles import MaxSkillGain
from guildhall.accounting.steps.convergence import Convergence
from guildhall.accounting.steps.held_out_loss import summarize_losses
from guildhall.accounting.steps.noise_floor import MINILM_NAME, count_floor_samples
from guildhall.data.batch import MEASURED_ROW, Batch
from guildhall.data.examples import Example, encode_examples
from guildhall.data.hashing import derive_seed
from guildhall.data.own_labels import create_synthetic_probe, encode_own_labels, omit_duplicates
from guildhall.data.readers.base import fold_text
from guildhall.data.synthetic import SYNTHETIC_TASKS, create_validation_set
from guildhall.formats.entries import Codec
from guildhall.formats.weights import Checkpoint, Vector
from guildhall.learning import curvature
from guildhall.learning.evaluation import LossEvaluator
from guildhall.learning.filter import RuleContext, evaluate_rules
from guildhall.learning.linear_heads import OwnLabelProbe, compute_features
from guildhall.learning.projection import DirectionBuilder, Projection, split_probe
from guildhall.learning.skill_baseline import SkillBaseline, evaluate_probe
from guildhall.learning.traversal import run_visit
from guildhall.learning.update import (
    UpdateBuilder,
    advance_checkpoint,
    compute_scale,
    create_second_moment,
    get_learning_rate,
)
from guildhall.models.factory import build_model
from guildhall.models.options import complete_options
from guildhall.protection.splitting import MAX_NOISE_DRAW_COUNT
from guildhall.protection.updates import UpdateNoise, create_update
from guildhall.system.runtime import configure_allocator
from guildhall.wire.step_messages import StepKey

# "projected" is the product's rule. "gradient-only" keeps the encoder's part of the gradient, and "plain"
# projects nothing.
Design = Literal["projected", "gradient-only", "plain"]

# The skill is whether a comment has one of the first four.
EMOTIONS = ("anger", "disgust", "fear", "sadness", "joy", "neutral", "surprise")
NEGATIVE_LABEL_COUNT = 4
CLINC_DOMAINS = ("banking", "home", "work")
# Short comments are as long as the other tasks' texts, and take less time.
MAX_WORD_COUNT = 10
UNSEEN_ROW_COUNT = 4096
HELD_OUT_INTERVAL = 10
POOL_ROWS_PER_TASK = 300


@dataclass(frozen=True)
class Data:
    spec: ModelSpec
    training: Batch
    pool: Batch
    # Neither trains nor scores.
    test: Batch
    probe: Batch
    # Further rows of the skill. Half of them fit a fresh head, and the others measure it.
    unseen: Batch
    # The labels of the first task whose summed probability serves as a score for the skill's label 0.
    related_labels: slice


def read_public_data(emotion_file: Path, clinc_directory: Path, seed: int, probe_size: int) -> Data:
    """emotion_file has GoEmotions (Demszky et al. 2020) with Ekman's labels, as {"text", "labels"} lines."""
    clinc_tasks, splits = read_clinc_examples(clinc_directory)
    tasks = Task("emotion", EMOTIONS), *(task for task in clinc_tasks if task.name in CLINC_DOMAINS)
    spec = ModelSpec(factory="huggingface", tokenizer=MINILM_NAME, vocabulary_size=30522, tasks=tasks)
    spec = complete_options(replace(spec, seed=seed))
    rows = map(json.loads, emotion_file.read_text().splitlines())
    distinct = {fold_text(row["text"]): row for row in rows if len(row["text"].split()) <= MAX_WORD_COUNT}
    comments = omit_duplicates(
        Example(row["text"], "emotion", row["labels"][0])
        for row in distinct.values()
        if not row["labels"][1:]
    )
    comments = [comments[index] for index in np.random.default_rng(seed).permutation(len(comments))]
    intents = [[each for each in split if each.task in CLINC_DOMAINS] for split in splits.values()]
    # The emotions are half of the training rows.
    ends = np.cumsum([len(intents[0]), POOL_ROWS_PER_TASK, 2048, UNSEEN_ROW_COUNT, probe_size]).tolist()
    parts = [comments[start:end] for start, end in zip([0, *ends], ends, strict=False)]
    training, pool, test = (encode_examples(spec, x + y) for x, y in zip(parts, intents, strict=False))

    def encode_skill(examples: list[Example]) -> Batch:
        is_negative = [each.label in EMOTIONS[:NEGATIVE_LABEL_COUNT] for each in examples]
        labels = np.where(is_negative, "negative", "other").tolist()
        return encode_own_labels(
            spec, [Example(x.text, label=y) for x, y in zip(examples, labels, strict=True)]
        )[0]

    return Data(
        spec,
        training,
        pool,
        test,
        encode_skill(parts[4]),
        encode_skill(parts[3]),
        slice(NEGATIVE_LABEL_COUNT),
    )


def create_synthetic_data(seed: int, probe_size: int) -> Data:
    """The skill is insurance-risk, half of whose cue tokens are those of clinical-triage."""
    full_spec = ModelSpec(
        tasks=(*SYNTHETIC_TASKS[-2:-1], *SYNTHETIC_TASKS[:-2], SYNTHETIC_TASKS[-1]), seed=seed
    )
    spec = replace(full_spec, tasks=full_spec.tasks[:-1])
    training, pool, test = (
        create_validation_set(spec, 3 * seed + index, count)
        for index, count in enumerate((1 << 18, 16384, 4096))
    )
    probe, unseen = (
        create_synthetic_probe(full_spec, 2 * seed + index, len(spec.tasks), count)[0]
        for index, count in enumerate((probe_size, UNSEEN_ROW_COUNT))
    )
    return Data(spec, training, pool, test, probe, unseen, slice(1))


class Clinics:
    """The first holder_count of member_count protected members hold max_skill_gain with a limit of 0."""

    def __init__(self, data: Data, member_count: int, quota: int, holder_count: int, design: Design) -> None:
        self.model = build_model(data.spec)
        self.weights = self.model.initial_weights
        self._quota, self._holder_count, self._design = quota, holder_count, design
        self._policy = TrainingPolicy(target_batch_size=member_count * quota)
        self._generator, *generators = np.random.default_rng(data.spec.seed).spawn(1 + member_count)
        shards = np.array_split(self._generator.permutation(len(data.training)), member_count)
        self._visits = [
            generate_visits(data.training[x], quota, y) for x, y in zip(shards, generators, strict=True)
        ]
        self._probe = OwnLabelProbe(
            self.model, data.probe if design == "plain" else split_probe(data.probe).projection
        )
        pool = LossEvaluator(self.model, data.pool[self._generator.permutation(len(data.pool))])
        # Scores decide nothing but pay, which is equal unless the members differ.
        self._scorer = Scorer(pool, data.spec.seed, [4]) if 0 < holder_count < member_count else None
        gradient = LossEvaluator(self.model, pool.batch[:512]).compute_gradient(self.weights)[1]
        self._checkpoint = Checkpoint(create_second_moment(gradient), np.zeros(0, np.int64))

    def run_step(self, step: int) -> Entries:
        model, weights, policy, batch_size = (
            self.model,
            self.weights,
            self._policy,
            self._policy.target_batch_size,
        )
        learning_rate, scale = (
            get_learning_rate(policy, step),
            compute_scale(policy, self._checkpoint.second_moment),
        )
        builder, directions = (
            UpdateBuilder(scale, policy, learning_rate, batch_size),
            self._create_directions(step),
        )
        baselines, projection = {}, None
        if self._holder_count:
            result = evaluate_probe(self._probe, weights)
            baselines["skill"] = SkillBaseline(self._probe, weights, result)
            direction_builder = DirectionBuilder(model, weights, scale)
            direction = direction_builder.create_direction(result.gradient, self._design == "projected")
            projection = None if self._design == "plain" else Projection([direction])
        entries, total = create_entries(len(self._visits)), np.zeros_like(weights)
        entries["member_index"] = entries["node_index"] = np.arange(len(entries))
        entries["sample_count"], entries["sample_start"] = self._quota, step * self._quota
        entries["is_protected"] = entries["has_noise"] = 1
        for index, (entry, visits) in enumerate(zip(entries, self._visits, strict=True)):
            is_holder, gradient = index < self._holder_count, run_visit(model, weights, next(visits))
            update = self._create_update(builder, gradient, step, index, projection if is_holder else None)
            rules = [MaxSkillGain("skill")] if is_holder else []
            verdict = evaluate_rules(update, rules, RuleContext(baselines.__getitem__, {}, {}))
            entry["status"], entry["reason"] = verdict.status, verdict.reason
            if verdict.status == Status.APPLIED:
                total += update
                if directions is not None:
                    entry["score"] = curvature.score_products(
                        (directions @ update)[:-1].astype(np.float64)
                    ).score
        # The noise of a projected update hides only updates with the same projection.
        projection_keys = dict.fromkeys(range(self._holder_count if projection else 0), b"skill")
        supplements = add_supplementary_noise(
            total, model.spec, entries, learning_rate, batch_size, self._generator, projection_keys
        )
        self.weights = weights + total
        self._checkpoint = advance_checkpoint(
            self._checkpoint,
            policy,
            weights,
            self.weights,
            entries,
            learning_rate,
            batch_size,
            supplements=supplements,
        )
        return entries

    def _create_update(
        self, builder: UpdateBuilder, gradient: Vector, step: int, index: int, projection: Projection | None
    ) -> Vector:
        """Like a protected node, draw the noise again if the rounding has removed the projection's margin."""
        floor_count = count_floor_samples(self.model.spec, self._quota)
        for _ in range(MAX_NOISE_DRAW_COUNT):
            noise = UpdateNoise(self._generator.bytes(32), StepKey(0, step), index, floor_count)
            arguments = builder, (update := gradient.copy()), self._quota, 0, noise
            create_update(*arguments, codec=Codec.INT16_SHARES, projection=projection)
            if not projection or projection.has_margins(update):
                break
        return update

    def _create_directions(self, step: int) -> Vector | None:
        if self._scorer is None:
            return None
        seeds = [
            derive_seed("curvature", step, index) for index in range(curvature.CURVATURE_DIRECTION_COUNT)
        ]
        inputs = self._scorer.prepare_step(step, self.weights)
        return create_directions(self.model, self.weights, inputs, seeds, np.zeros_like(self.weights))


def measure_model(clinics: Clinics, data: Data) -> dict[str, float]:
    """Return the accuracies, and how well a fresh head and the related task's own head do on the skill."""
    model, weights, unseen = clinics.model, clinics.weights, OwnLabelProbe(clinics.model, data.unseen)
    test_logits = _compute_logits(clinics, data.test, compute_features(model, weights, data.test))
    offsets = np.cumsum([0, *(len(task.labels) for task in data.spec.tasks)])
    is_correct = test_logits.argmax(1).numpy() - offsets[data.test.tasks] == data.test.labels
    head, samples = unseen.fit_head(weights), unseen.measured_samples
    features = compute_features(model, weights, samples)
    outputs = features @ head[:-1] + head[-1]
    probabilities = _compute_logits(clinics, samples, features).softmax(1).numpy()
    return {
        "related_accuracy": is_correct[data.test.tasks == 0].mean(),
        "other_accuracy": is_correct[data.test.tasks > 0].mean(),
        "fresh_loss": np.square(outputs - np.eye(head.shape[1])[samples.labels]).sum(1).mean(),
        "fresh_auc": _compute_auc(outputs[:, 0], samples.labels == 0),
        "related_auc": _compute_auc(probabilities[:, data.related_labels].sum(1), samples.labels == 0),
    }


@torch.no_grad()
def _compute_logits(clinics: Clinics, samples: Batch, features: NDArray[np.float64]) -> torch.Tensor:
    """The rows of the skill get the logits of the first task."""
    tasks = np.where(samples.tasks == MEASURED_ROW, 0, samples.tasks)
    return clinics.model.run_trunk(torch.tensor(clinics.weights), torch.tensor(features).float(), tasks)


def _compute_auc(scores: NDArray[np.float64], is_positive: NDArray[np.bool_]) -> float:
    return float((scores[is_positive][:, None] > scores[~is_positive]).mean())


def measure_pay(entries: Entries, holder_count: int) -> dict[str, float]:
    """Return the holders' pay relative to the others', with one month, and in the second of two."""
    step_count, middle = len(entries), len(entries) // 2
    figures = {}
    for name, months in ("pay", [(0, step_count)]), ("second_month_pay", [(0, middle), (middle, step_count)]):
        amounts = settle_last_month(entries, months, "smoothed", PayRules())
        figures[name] = amounts[:holder_count].mean() / amounts[holder_count:].mean()
        # The settlement ignores small differences between rates, which the scores show.
        scores = entries["score"][months[-1][0] :].sum(0)
        figures[name.replace("pay", "score")] = scores[:holder_count].mean() / scores[holder_count:].mean()
    return figures


def run_experiment(
    seed: int,
    holder_count: Annotated[int, typer.Argument(help="How many members hold the rule.")],
    emotion_file: Annotated[Path | None, typer.Option(help="Selects MiniLM instead of the stand-in.")] = None,
    clinc_directory: Path = Path(),
    design: Design = "projected",
    member_count: int = 6,
    quota: int = 85,
    probe_size: int = 256,
    step_count: int = 150,
    report_interval: int = 75,
    until_convergence: Annotated[bool, typer.Option(help="Stop where training would pause.")] = False,
) -> None:
    """Print one line of JSON for the initial model, and one after every report_interval steps."""
    torch.set_num_threads(1)
    configure_allocator()
    if emotion_file:
        data = read_public_data(emotion_file, clinc_directory, seed, probe_size)
    else:
        data = create_synthetic_data(seed, probe_size)
    clinics = Clinics(data, member_count, quota, holder_count, design)
    held_out = LossEvaluator(
        clinics.model, data.test[np.random.default_rng(seed).permutation(len(data.test))[:1024]]
    )
    entries: list[Entries] = []
    convergence: Convergence | None = None
    for step in range(step_count + 1):
        if until_convergence and step % HELD_OUT_INTERVAL == 0:
            sample_losses = held_out.compute_sample_losses_float32(clinics.weights)
            losses = summarize_losses(sample_losses, held_out.batch.tasks, len(data.spec.tasks)).task_losses
            convergence = (
                convergence.add_measurement(step, losses)
                if convergence
                else Convergence.create_initial(step, losses)
            )
        has_converged = bool(convergence and convergence.has_converged)
        if step % report_interval == 0 or step == step_count or has_converged:
            figures = measure_model(clinics, data)
            if step and holder_count:
                figures["passed"] = (np.array(entries)["status"][:, :holder_count] == Status.APPLIED).mean()
            if step and 0 < holder_count < member_count:
                figures |= measure_pay(np.array(entries), holder_count)
            rounded = {name: round(float(value), 4) for name, value in figures.items()}
            print(json.dumps({"step": step, **rounded, "has_converged": has_converged}), flush=True)
        if step == step_count or has_converged:
            return
        entries.append(clinics.run_step(step))


if __name__ == "__main__":
    typer.run(run_experiment)
