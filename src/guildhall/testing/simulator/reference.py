"""Checks simulated steps against the reference of testing.checks, which shares no logic with the cluster."""

from collections import Counter
from collections.abc import Mapping
from dataclasses import dataclass, field

import numpy as np

from guildhall.accounting.control import events
from guildhall.accounting.entries import Entries, Reason, Status, decode_entries
from guildhall.accounting.manifest import TrainingPolicy
from guildhall.accounting.profiles import (
    ExcludeTask,
    Rules,
)
from guildhall.accounting.records import StepPayload, StepRecord, decode_record
from guildhall.accounting.steps.skill_totals import MIN_TOTAL
from guildhall.data.batch import Batch
from guildhall.formats.weights import decode_checkpoint, decode_weights
from guildhall.learning.planner import derive_permutation_seed, get_sample_indexes
from guildhall.learning.validation_pool import select_samples
from guildhall.testing.checks.reference_curvature import ProtectedScoring
from guildhall.testing.checks.reference_noise import NoiseChecker
from guildhall.testing.checks.reference_projection import (
    ProjectedProbe,
    ReferenceProjection,
    list_projected_skills,
    name_summed_rows,
    split_probe,
)
from guildhall.testing.checks.reference_rounding import Alternatives
from guildhall.testing.checks.reference_schedule import ReferenceSchedule
from guildhall.testing.checks.reference_training import (
    OptimizerStep,
    compute_learning_rate,
    compute_moment_factors,
    compute_score,
    compute_share_unit,
    count_floor_samples,
    measure_excess,
)
from guildhall.testing.simulator import model
from guildhall.testing.simulator.loop import ViolationError
from guildhall.testing.simulator.model import Floats
from guildhall.testing.simulator.occurrences import Occurrence, Occurrences
from guildhall.testing.simulator.rounding import (
    bound_projection_errors,
    choose_recorded_update,
    compute_visit_gradient,
    list_share_roundings,
)

# The cluster computes in float32 and the reference in float64. One member's update is about 1e-3.
WEIGHT_TOLERANCE = 5e-7
RELATIVE_TOLERANCE = 1e-4
SCORE_TOLERANCE = 1000


def check_equal(description: str, actual: object, expected: object) -> None:
    if actual != expected:
        raise ViolationError(f"{description} is {actual!r}; expected {expected!r}")


def _check_close(
    description: str, actual: object, expected: Floats | float, tolerance: Floats | float
) -> None:
    if not (np.abs(np.asarray(actual) - expected) <= tolerance).all():
        raise ViolationError(f"{description} is {actual}; expected {expected} within {tolerance}")


class _Baseline:
    """See reference_training.Baseline. The default is the mean loss."""

    def __init__(self, weights: Floats, samples: Batch, sample_weights: Floats | None = None) -> None:
        self._weights = weights
        self._samples = samples
        self._factors = np.full(len(samples), 1 / len(samples) if sample_weights is None else sample_weights)
        self._losses = model.compute_losses(weights, samples)
        self.gradient: Floats = self._factors @ model.compute_gradients(weights, samples)

    def measure_gain(self, update: Floats) -> float:
        losses = model.compute_losses(self._weights + update, self._samples)
        return float(self._factors @ (self._losses - losses))


class _Classifier:
    """See reference_curvature.Classifier."""

    def compute_losses(self, weights: Floats, batch: Batch) -> Floats:
        return model.compute_losses(weights, batch)

    def draw_head_direction(self, weights: Floats, batch: Batch, variances: Floats, seed: int) -> None:
        return None

    def compute_probabilities(self, weights: Floats, batch: Batch) -> list[Floats]:
        probabilities = np.exp(-model.compute_losses(weights, batch))[:, np.newaxis]
        return list(np.where(batch.labels[:, np.newaxis] == (0, 1), probabilities, 1 - probabilities))

    def compute_gradient(self, weights: Floats, batch: Batch, sample_weights: Floats) -> Floats:
        return sample_weights @ model.compute_gradients(weights, batch)


@dataclass
class _Member:
    index: int
    is_enrolled: bool = True
    profile_version: int = 0
    rules_by_version: dict[int, Rules] = field(default_factory=lambda: {0: ()})
    skill_totals: dict[str, int] = field(default_factory=dict)
    # Both as in the previous step.
    worker_name: str = ""
    period: int = 1
    backlog: int = 0

    @property
    def rules(self) -> Rules:
        return self.rules_by_version[self.profile_version]


class StepReplay:
    """Recomputes each committed step from its recorded paths. Raises ViolationError at any difference."""

    def __init__(self, genesis: StepPayload, noise_keys: Mapping[int, bytes]) -> None:
        """See NoiseChecker for noise_keys."""
        self.changes: list[events.Change] = []
        # For each committed step, the scores by member_id.
        self.scores: list[dict[str, int]] = []
        self.occurrences: Occurrences = Counter()
        self.members: dict[str, _Member] = {}
        self._policy = TrainingPolicy()
        self._weights = decode_weights(genesis.weights).astype(np.float64)
        self._second_moment = decode_checkpoint(genesis.checkpoint or b"").second_moment.astype(np.float64)
        self._first_steps_by_epoch: dict[int, int] = {}
        self._noise_checker = NoiseChecker(model.SPEC, noise_keys)
        self._noise_keys = noise_keys
        self._schedule = ReferenceSchedule()
        self._schedule.skip_step(record := decode_record(genesis.record))
        self._apply_events(record)

    def apply_step(self, record: StepRecord, payload: StepPayload) -> None:
        self._apply_events(record)
        entries = decode_entries(record.entries)
        self._check_schedule(record, entries)
        projections = {
            each.index: frozenset(list_projected_skills(each.rules)) for each in self.members.values()
        }
        for message in self._noise_checker.check_step(record, entries, projections):
            raise ViolationError(message)
        enrolled = {member_id: member for member_id, member in self.members.items() if member.is_enrolled}
        indexes = [member.index for member in enrolled.values()]
        check_equal(f"the member list of step={record.step}", entries["member_index"].tolist(), indexes)
        updates = {
            member_id: self._check_entry(record, member, entry)
            for (member_id, member), entry in zip(enrolled.items(), entries, strict=True)
        }
        applied_updates = {member_id: update for member_id, update in updates.items() if update is not None}
        applied = entries[entries["status"] == Status.APPLIED]
        self._check_scores(record, applied, list(applied_updates.values()))
        noise = self._create_optimizer().compute_supplement(
            model.SPEC, record, entries, self._noise_keys, projections
        )
        expected_weights = sum(applied_updates.values(), self._weights + noise)
        self.occurrences.update(
            Occurrence[f"{each.source.upper()}_NOISE"] for each in record.supplementary_noise
        )
        weights = decode_weights(payload.weights).astype(np.float64)
        _check_close(f"the model after step={record.step}", weights, expected_weights, WEIGHT_TOLERANCE)
        if record.validation_loss is not None:
            loss = model.compute_losses(weights, model.HELD_OUT_SET).mean()
            _check_close(f"the validation loss of step={record.step}", record.validation_loss, loss, 1e-9)
        self._second_moment = self._create_optimizer().advance_second_moment(
            weights - self._weights, *compute_moment_factors(model.SPEC, record, entries, projections)
        )
        self._weights = weights
        self.scores.append(dict(zip(enrolled, entries["score"].tolist(), strict=True)))
        if payload.checkpoint:
            self._check_checkpoint(record.step, payload.checkpoint)

    def _apply_events(self, record: StepRecord) -> None:
        for event in record.events:
            self.changes.append(event.change)
            check_equal(f"an event sequence in step={record.step}", event.sequence, len(self.changes))
            match event.change:
                case events.CooperativeCreated(policy=policy) | events.PolicyChanged(policy):
                    self._policy = policy
                case events.MemberAdmitted(member_id):
                    self.members.setdefault(member_id, _Member(len(self.members))).is_enrolled = True
                case events.MemberRemoved(member_id):
                    self.members[member_id].is_enrolled = False
                case events.ProfileEdited(member_id, version, rules):
                    self.members[member_id].profile_version = version
                    self.members[member_id].rules_by_version[version] = rules

    def _check_schedule(self, record: StepRecord, entries: Entries) -> None:
        previous_quotas = self._schedule.quotas
        for _, message in self._schedule.check_step(record, entries):
            raise ViolationError(message)
        not_due_count = int((entries["reason"] == Reason.NOT_DUE).sum())
        if self._first_steps_by_epoch.setdefault(record.epoch, record.step) == record.step:
            self.occurrences[Occurrence.FAILOVER_WITHIN_PERIOD] += not_due_count
        if not np.array_equal(self._schedule.quotas, previous_quotas):
            self.occurrences[Occurrence.QUOTA_CHANGE_WITHIN_PERIOD] += not_due_count

    def _check_entry(self, record: StepRecord, member: _Member, entry: np.void) -> Floats | None:
        """Return the entry's update if it is applied."""
        subject = _describe_entry(record, entry)
        check_equal(f"the profile version {subject}", entry["profile_version"], member.profile_version)
        samples = self._read_path(record, member, entry)
        updates = self._list_updates(record, member, entry, samples)
        update = choose_recorded_update(updates, entry)
        skills = name_summed_rows(member.rules)
        member.skill_totals = {skill: member.skill_totals.get(skill, 0) for skill in skills}
        self._count_occurrences(record, member, entry)
        status = Status(entry["status"])
        margins = (-WEIGHT_TOLERANCE, WEIGHT_TOLERANCE)
        candidates = [update] if status == Status.APPLIED else updates
        verdicts = (
            self._evaluate_rules(member, samples, each, margin) for each in candidates for margin in margins
        )
        if status != Status.SKIPPED and status not in verdicts:
            raise ViolationError(
                f"the status {subject} is {status.name} for update={update}, rules={member.rules}, "
                f"skill_totals={member.skill_totals}"
            )
        if status != Status.APPLIED:
            check_equal(f"the score {subject}", entry["score"], 0)
            return None
        for skill, recorded_gain in zip(skills, entry["skill_gains"].tolist(), strict=False):
            gain = self._create_probe(skill).measure_gain(update)
            _check_close(f"the gain {subject}", recorded_gain, gain * 1e9, SCORE_TOLERANCE)
            member.skill_totals[skill] = max(MIN_TOTAL, member.skill_totals[skill] + recorded_gain)
        return update

    def _read_path(self, record: StepRecord, member: _Member, entry: np.void) -> Batch:
        """Return the samples that the visit's profile did not exclude."""
        subject = _describe_entry(record, entry)
        node_index, start, count = entry[["node_index", "sample_start", "sample_count"]].item()
        if not count:
            return model.get_samples(node_index)[:0]
        seed = derive_permutation_seed(model.SEED, record.epoch)
        indexes = get_sample_indexes(seed, node_index, model.SAMPLES_PER_NODE, start, count)
        samples = model.get_samples(node_index)[indexes]
        visit_rules = member.rules_by_version[entry["exclusion_version"]]
        rows = np.flatnonzero(
            [ExcludeTask(model.TASKS[task].name) not in visit_rules for task in samples.tasks]
        )
        check_equal(f"the excluded_count {subject}", entry["excluded_count"], count - len(rows))
        return samples[rows]

    def _list_updates(
        self, record: StepRecord, member: _Member, entry: np.void, samples: Batch
    ) -> list[Floats]:
        """Return one update, or several if an element of a protected one is on a rounding boundary."""
        gradient = compute_visit_gradient(self._weights, samples, record.step, entry)
        optimizer = self._create_optimizer()
        floor_count = count_floor_samples(model.SPEC, record, entry)
        update = optimizer.compute_update(
            gradient, len(samples), record.batch_size, int(entry["discount"]), floor_count
        )
        noise = optimizer.compute_noise(record, entry, model.NOISE_KEY)
        skills = list_projected_skills(member.rules)
        gradients = [self._create_probe(f"{skill}/projection").gradient for skill in skills]

        def project_update(gradients: list[Floats]) -> Floats:
            probes = [ProjectedProbe(each, False) for each in gradients]
            deviations = np.sqrt(self._second_moment) + self._policy.epsilon
            projection = ReferenceProjection(probes, self._weights, deviations, model.PARAMETER_SHAPES)
            return projection.project_update(update, noise, int(entry["margin_exponent"]))

        projected = project_update(gradients) if skills else update
        if not entry["is_protected"]:
            return [projected + noise]
        errors = bound_projection_errors(project_update, gradients) if skills else 0.0
        return list_share_roundings(projected, noise, compute_share_unit(record, entry), errors)

    def _evaluate_rules(self, member: _Member, samples: Batch, update: Floats, margin: float) -> Status:
        task_names = [model.TASKS[index].name for index in samples.tasks]
        for rule in member.rules:
            excess, _ = measure_excess(rule, update, self._create_probe, task_names, member.skill_totals)
            if excess + margin > 0:
                return Status.VETOED
        return Status.APPLIED

    def _check_scores(self, record: StepRecord, applied: Entries, updates: list[Floats]) -> None:
        samples = select_samples(model.VALIDATION_SET, record.drawn_rows or record.validation_draw)
        draw_weights = record.drawn_rows.decode_weights() if record.drawn_rows else 1
        factors = np.full(len(samples), draw_weights) / len(samples)
        validation = _Baseline(self._weights, samples, factors)
        protected_scoring = ProtectedScoring(
            _Classifier(), record.step, self._weights, samples, factors, validation.gradient
        )
        gradients = model.compute_gradients(self._weights, samples)
        half_differences = np.frombuffer(record.half_differences, "<f4")
        subset = None
        if rows := record.scoring_subset:
            subset = _Baseline(self._weights, samples[np.array(rows.indexes)], np.array(rows.sample_weights))
        self.occurrences[Occurrence.SAMPLED_SCORE if subset else Occurrence.DIRECT_SCORE] += len(updates)
        for index, (entry, update) in enumerate(zip(applied, updates, strict=True)):
            subject = _describe_entry(record, entry)
            score = compute_score(update, validation, subset) * 1e9
            if entry["is_protected"]:
                actual = int(entry["score"]) / 1e9
                other = protected_scoring.find_other_score(
                    update, actual, SCORE_TOLERANCE / 1e9, Alternatives()
                )
                score = (actual if other is None else other) * 1e9
            _check_close(f"the score {subject}", entry["score"], score, SCORE_TOLERANCE)
            if record.validation_draw:
                estimates = -gradients @ update * 1e9
                first_half, second_half = np.split(draw_weights * estimates, [len(samples) // 2])
                expected = first_half.mean() - second_half.mean()
                _check_close(
                    f"the half difference {subject}", half_differences[index], expected, SCORE_TOLERANCE
                )

    def _create_probe(self, name: str) -> _Baseline:
        skill = name.partition("/")[0]
        samples = (
            model.PROBES[skill] if name == skill else split_probe(skill, model.PROJECTED_PROBES[skill])[name]
        )
        return _Baseline(self._weights, samples)

    def _count_occurrences(self, record: StepRecord, member: _Member, entry: np.void) -> None:
        period = 2 ** int(entry["period_exponent"])
        worker_name = record.workers[entry["worker_index"]]
        has_moved = (
            worker_name != member.worker_name and record.step > self._first_steps_by_epoch[record.epoch]
        )
        conditions = {
            Occurrence.VISIT_WITH_PERIOD: period > 1 and entry["sample_count"],
            Occurrence.VISIT_WITH_PERIOD_ABOVE_TWO: period > 2 and entry["sample_count"],
            Occurrence.PERIOD_INCREASE: period > member.period,
            Occurrence.PERIOD_DECREASE: period < member.period,
            Occurrence.CATCH_UP: entry["sample_count"] and entry["backlog"] < member.backlog,
            Occurrence.SLOW_NODES: entry["reason"] == Reason.SLOW_NODES,
            Occurrence.PROFILE_COST: entry["reason"] == Reason.PROFILE_COST,
            Occurrence.UNMET_MEMBER_COUNT: entry["reason"] == Reason.SMALL_GROUP and entry["sample_count"],
            Occurrence.MOVE_WITH_SKILL_TOTALS: has_moved and any(member.skill_totals.values()),
            Occurrence.PROJECTED_UPDATE: list_projected_skills(member.rules)
            and entry["status"] == Status.APPLIED,
            Occurrence.DISCOUNTED_UPDATE: entry["discount"] and entry["status"] == Status.APPLIED,
        }
        self.occurrences.update(occurrence for occurrence, holds in conditions.items() if holds)
        member.worker_name = worker_name
        member.period, member.backlog = period, int(entry["backlog"])

    def _create_optimizer(self) -> OptimizerStep:
        learning_rate = compute_learning_rate(self._policy, step=len(self.scores))
        return OptimizerStep(self._policy, learning_rate, self._second_moment)

    def _check_checkpoint(self, step: int, encoded_checkpoint: bytes) -> None:
        checkpoint, expected = decode_checkpoint(encoded_checkpoint), self._second_moment
        description = f"the optimizer state after step={step}"
        _check_close(description, checkpoint.second_moment, expected, RELATIVE_TOLERANCE * expected)
        cursors = Counter(dict(enumerate(checkpoint.cursors.tolist())))
        check_equal(f"the sample cursor list after step={step}", cursors, self._schedule.cursors)


def _describe_entry(record: StepRecord, entry: np.void) -> str:
    return f"of member_index={entry['member_index']} in step={record.step}"
