"""An independent model of training. It shares no update, planning or control logic with the cluster."""

import math
from collections import Counter
from dataclasses import dataclass, field

import numpy as np

from guildhall.accounting import events
from guildhall.accounting.entries import Status, decode_entries
from guildhall.accounting.manifest import TrainingPolicy
from guildhall.accounting.profiles import DenyAll, ExcludeTask, MaxTotalSkillGain, MaxUpdateNorm, Rules
from guildhall.accounting.records import StepPayload, StepRecord, decode_record
from guildhall.accounting.skill_totals import MIN_TOTAL
from guildhall.formats.weights import decode_checkpoint, decode_weights
from guildhall.testing.simulator import model
from guildhall.testing.simulator.loop import ViolationError
from guildhall.testing.simulator.model import Floats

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


@dataclass
class _Member:
    index: int
    is_enrolled: bool = True
    profile_version: int = 0
    rules_by_version: dict[int, Rules] = field(default_factory=lambda: {0: ()})
    skill_totals: dict[str, int] = field(default_factory=dict)

    @property
    def rules(self) -> Rules:
        return self.rules_by_version[self.profile_version]


class ReferenceModel:
    """Recomputes each committed step from its recorded paths. Raises ViolationError at any difference."""

    def __init__(self, genesis: StepPayload) -> None:
        self.changes: list[events.Change] = []
        # For each committed step, the scores by member_id.
        self.scores: list[dict[str, int]] = []
        self.members: dict[str, _Member] = {}
        self._policy = TrainingPolicy()
        self._weights = decode_weights(genesis.weights).astype(np.float64)
        # By model version.
        self._models = [self._weights]
        self._second_moment = decode_checkpoint(genesis.checkpoint or b"").second_moment.astype(np.float64)
        self._cursors: Counter[int] = Counter()
        self._apply_events(decode_record(genesis.record))

    def apply_step(self, record: StepRecord, payload: StepPayload) -> None:
        self._apply_events(record)
        if not 0 <= record.staleness <= self._policy.max_staleness:
            raise ViolationError(f"step={record.step} has staleness={record.staleness} under {self._policy}")
        entries = decode_entries(record.entries)
        enrolled = {member_id: member for member_id, member in self.members.items() if member.is_enrolled}
        indexes = [member.index for member in enrolled.values()]
        check_equal(f"the member list of step={record.step}", entries["member_index"].tolist(), indexes)
        expected_weights = self._weights.copy()
        for member, entry in zip(enrolled.values(), entries, strict=True):
            expected_weights += self._check_entry(record, member, entry)
        weights = decode_weights(payload.weights).astype(np.float64)
        _check_close(f"the model after step={record.step}", weights, expected_weights, WEIGHT_TOLERANCE)
        if record.validation_loss is not None:
            loss = model.compute_validation_loss(weights, model.HELD_OUT_SHA256, None)
            _check_close(f"the validation loss of step={record.step}", record.validation_loss, loss, 1e-9)
        applied = entries[entries["status"] == Status.APPLIED]
        applied_sample_count = int((applied["sample_count"] - applied["excluded_count"]).sum())
        self._advance_optimizer(weights, applied_sample_count / record.batch_size)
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

    def _check_entry(self, record: StepRecord, member: _Member, entry: np.void) -> Floats:
        """Return the update that entry contributes to the model."""
        subject = f"of member_index={member.index} in step={record.step}"
        check_equal(f"the profile version {subject}", entry["profile_version"], member.profile_version)
        node_index, sample_count = int(entry["node_index"]), int(entry["sample_count"])
        update = np.zeros(model.PARAMETER_COUNT)
        task_names: list[str] = []
        if sample_count:
            if record.staleness:
                self._cursors[node_index] = max(self._cursors[node_index], int(entry["sample_start"]))
            check_equal(f"the sample cursor {subject}", entry["sample_start"], self._cursors[node_index])
            names = [model.TASKS[task].name for task in model.get_tasks(entry["sample_start"], sample_count)]
            visit_rules = member.rules_by_version[entry["exclusion_version"]]
            rows = [row for row, name in enumerate(names) if ExcludeTask(name) not in visit_rules]
            check_equal(f"the excluded_count {subject}", entry["excluded_count"], sample_count - len(rows))
            task_names = [names[row] for row in rows]
            if rows:
                update = self._compute_update(node_index, rows, record)
            self._cursors[node_index] += sample_count
        skills = [rule.skill for rule in member.rules if isinstance(rule, MaxTotalSkillGain)]
        member.skill_totals = {skill: member.skill_totals.get(skill, 0) for skill in skills}
        skill_gains = {skill: model.compute_skill_gain(skill, self._weights, update) for skill in skills}
        status = Status(entry["status"])
        norm = math.hypot(*update)
        verdicts = {
            _evaluate_rules(member, norm, task_names, skill_gains, margin)
            for margin in (-WEIGHT_TOLERANCE, WEIGHT_TOLERANCE)
        }
        if status != Status.SKIPPED and status not in verdicts:
            raise ViolationError(
                f"the status {subject} is {status.name} at norm={norm}, rules={member.rules}, "
                f"skill_totals={member.skill_totals}"
            )
        if status != Status.APPLIED:
            check_equal(f"the score {subject}", entry["score"], 0)
            return np.zeros_like(update)
        for skill, recorded_gain in zip(skills, entry["skill_gains"].tolist(), strict=False):
            _check_close(f"the gain {subject}", recorded_gain, skill_gains[skill] * 1e9, SCORE_TOLERANCE)
            member.skill_totals[skill] = max(MIN_TOTAL, member.skill_totals[skill] + recorded_gain)
        loss_before, loss_after = (
            model.compute_validation_loss(weights, record.validation_set, record.validation_draw)
            for weights in (self._weights, self._weights + update)
        )
        gain = loss_before - loss_after
        _check_close(f"the score {subject}", entry["score"], gain * 1e9, SCORE_TOLERANCE)
        return update

    def _compute_update(self, node_index: int, rows: list[int], record: StepRecord) -> Floats:
        samples = model.get_samples(node_index, self._cursors[node_index], rows[-1] + 1)
        features, labels = (column[rows] for column in samples)
        encoder, trunk = self._models[record.step - record.staleness].reshape(2, -1)
        product_gradient = (features @ (encoder * trunk) - labels) @ features
        gradient = np.concatenate([product_gradient * trunk, product_gradient * encoder])
        update: Floats = -self._get_step_sizes() * gradient / record.batch_size
        max_norm = self._policy.clip_factor * self._policy.learning_rate
        max_norm *= math.sqrt(model.PARAMETER_COUNT * len(rows) / record.batch_size)
        return update * max_norm / max(max_norm, math.hypot(*update))

    def _get_step_sizes(self) -> Floats:
        policy, step = self._policy, len(self.scores)
        divisor = min(max(1, step / policy.decay_start_step), 1 / policy.final_learning_rate_ratio)
        return policy.learning_rate / divisor / (np.sqrt(self._second_moment) + policy.epsilon)

    def _advance_optimizer(self, weights: Floats, participation: float) -> None:
        gradient, rate = (weights - self._weights) / self._get_step_sizes(), self._policy.second_moment_rate
        self._second_moment = (1 - rate * participation) * self._second_moment + rate * gradient**2
        self._weights = weights
        self._models.append(weights)

    def _check_checkpoint(self, step: int, encoded_checkpoint: bytes) -> None:
        checkpoint, expected = decode_checkpoint(encoded_checkpoint), self._second_moment
        description = f"the optimizer state after step={step}"
        _check_close(description, checkpoint.second_moment, expected, RELATIVE_TOLERANCE * expected)
        cursors = Counter(dict(enumerate(checkpoint.cursors.tolist())))
        check_equal(f"the sample cursor list after step={step}", cursors, self._cursors)


def _evaluate_rules(
    member: _Member, norm: float, task_names: list[str], skill_gains: dict[str, float], margin: float
) -> Status:
    for rule in member.rules:
        match rule:
            case MaxUpdateNorm(limit):
                is_vetoed = norm + margin > limit
            case ExcludeTask(task):
                is_vetoed = task in task_names
            case MaxTotalSkillGain(skill, limit):
                is_vetoed = skill_gains[skill] + margin > max(0, limit - member.skill_totals[skill] / 1e9)
            case _:
                is_vetoed = rule == DenyAll()
        if is_vetoed:
            return Status.VETOED
    return Status.APPLIED
