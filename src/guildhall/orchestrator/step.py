"""One step on the orchestrator: reduces the shards, collects the scores and builds the payload. No I/O."""

import math
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass

import numpy as np

from guildhall.accounting.control import ControlState
from guildhall.accounting.entries import ENTRY_DTYPE, Entries, Status, encode_entries
from guildhall.accounting.events import Event
from guildhall.accounting.records import (
    CHECKPOINT_INTERVAL,
    StepPayload,
    StepRecord,
    compute_sha256,
    encode_record,
)
from guildhall.accounting.skill_totals import SkillTotals, advance_skill_totals
from guildhall.accounting.validation_draw import get_held_out_samples
from guildhall.errors import IntegrityError
from guildhall.formats.weights import (
    Checkpoint,
    Vector,
    encode_checkpoint,
    encode_weights,
)
from guildhall.formats.wire.step_messages import (
    EvaluateModel,
    MemberPlan,
    ModelLoss,
    MomentTransition,
    RelayNode,
    ShardScores,
    ShardUpdate,
    StartStep,
    StepKey,
    SumChunk,
)
from guildhall.learning.inspection import SampleInspector
from guildhall.learning.update import advance_checkpoint, count_applied_samples, get_learning_rate
from guildhall.orchestrator.broadcast import Send, broadcast_model
from guildhall.orchestrator.subsets import ScoringPlan
from guildhall.transport.relay import ChunkedSum


class TrainingState:
    """One model version, committed or speculative, with the optimizer state and cursors that follow it."""

    def __init__(
        self, weights: Vector, checkpoint: Checkpoint, control: ControlState, skill_totals: SkillTotals
    ) -> None:
        self.weights = weights
        self.checkpoint = checkpoint
        # The control state that the step which produced this version pinned.
        self.control = control
        self.skill_totals = skill_totals
        self.encoded_weights = encode_weights(weights, control.manifest.parameter_shapes)
        self.weights_sha256 = compute_sha256(self.encoded_weights)


@dataclass(frozen=True)
class Pin:
    """The result of a begin transaction. events lead from the parent step's control state to control."""

    revision: int
    events: tuple[Event, ...]
    control: ControlState
    unix_time: float
    scoring: ScoringPlan
    # Completed by the evaluation of this step's model, for a later step.
    next_scoring: ScoringPlan


class PendingStep:
    """The record_ methods ignore duplicates, and raise IntegrityError if a result contradicts the plan."""

    def __init__(
        self,
        key: StepKey,
        pin: Pin,
        traversed: TrainingState,
        cursors: list[int],
        quotas: Mapping[str, int],
        discounts: Sequence[int],
        shards: Mapping[str, Sequence[str]],
        trees: Sequence[RelayNode],
        backends: set[str],
    ) -> None:
        self.key = key
        self._backends = backends
        # The speculative model; None until reduce_shards.
        self.result: TrainingState | None = None
        self.next_scoring = pin.next_scoring
        self._pin = pin
        # Replaced by broadcast_parent, which precedes the reduction.
        self._parent = traversed
        self._cursors = cursors + [0] * (pin.control.node_count - len(cursors))
        self._quotas = quotas
        self._discounts = dict(zip(quotas, discounts, strict=True))
        self._sketches: dict[str, bytes] = {}
        self._shards = shards
        self._batch_size = sum(quotas.values())
        self._learning_rate = get_learning_rate(pin.control.policy, key.step)
        self._entries: dict[str, Entries] = {}
        self._trees = trees
        self._sum = ChunkedSum([tree.name for tree in trees], len(traversed.weights))
        self._unscored_workers = set(shards)
        self._evaluating_workers: set[str] = set()
        self._validation_loss = math.nan
        self._half_differences: dict[int, float] = {}

    @property
    def can_reduce(self) -> bool:
        return not self.result and self._sum.is_complete and len(self._entries) == len(self._shards)

    @property
    def awaited_workers(self) -> set[str]:
        """The workers with an outstanding result. Empty once the step is ready to commit."""
        # Until the reduction, any worker may still have to relay a sum.
        return self._unscored_workers | self._evaluating_workers if self.result else set(self._shards)

    def broadcast_parent(self, parent: TrainingState, transition: MomentTransition | None) -> Iterator[Send]:
        """Return the messages with the model at which the updates are built, filtered and scored."""
        self._parent, second_moment = parent, parent.checkpoint.second_moment
        return broadcast_model(
            self.key, self._trees, parent.weights, parent.weights_sha256, second_moment, transition
        )

    def compute_end_cursors(self) -> list[int]:
        """Return cursors past every sample that this step may use, whichever nodes it visits."""
        cursors = list(self._cursors)
        for member_id, quota in self._quotas.items():
            for node in self._pin.control.members[member_id].nodes.values():
                cursors[node.index] += quota
        return cursors

    def build_requests(self) -> Iterator[Send]:
        control = self._pin.control

        def build_plan(member_id: str) -> MemberPlan:
            member = control.members[member_id]
            cursors = tuple(self._cursors[node.index] for node in member.nodes.values())
            skill_totals = self._parent.skill_totals.get(member.index, {})
            return MemberPlan(
                member_id, self._quotas[member_id], cursors, skill_totals, self._discounts[member_id]
            )

        for name, member_ids in self._shards.items():
            request = StartStep(
                key=self.key,
                control_sequence=control.sequence,
                learning_rate=self._learning_rate,
                batch_size=self._batch_size,
                plans=tuple(map(build_plan, member_ids)),
                scoring_subset=self._pin.scoring.subset,
                validation_draw=self._pin.scoring.draw,
            )
            yield Send((name,), request)

    def record_update(self, name: str, message: ShardUpdate) -> None:
        if name not in self._shards or name in self._entries:
            return
        if len(message.entries) != (expected_size := len(self._shards[name]) * ENTRY_DTYPE.itemsize):
            raise IntegrityError(f"entries have {len(message.entries)} bytes; expected {expected_size}")
        entries = np.frombuffer(message.entries, ENTRY_DTYPE).copy()
        entries["lag"][entries["sample_count"] > 0] = self.key.staleness
        entries["discount"] = [self._discounts[member_id] for member_id in self._shards[name]]
        self._sketches[name] = message.sketches
        self._entries[name] = entries
        self._entries[name]["worker_index"] = list(self._shards).index(name)

    def record_sum_chunk(self, name: str, message: SumChunk) -> None:
        self._sum.add_chunk(name, message.index, message.data)

    def inspect_samples(self, inspector: SampleInspector) -> None:
        """Record the evidence of earlier steps, and submit this step's. Call once, before reduce_shards."""
        for entries in self._entries.values():
            inspector.write_evidence(entries)
        inspector.add_sketches(b"".join(self._sketches.pop(name) for name in self._shards))

    def reduce_shards(self, evaluating_worker: str) -> tuple[EvaluateModel, MomentTransition]:
        """Compute result. Return evaluating_worker's request for its loss, and the step's transition."""
        parent, control, entries = self._parent, self._pin.control, self.merge_entries()
        sample_count = count_applied_samples(entries)
        # Adding zero would turn a weight of -0.0 into 0.0, and so change the hash of an unchanged model.
        weights = parent.weights + self._sum.total if sample_count else parent.weights
        checkpoint = advance_checkpoint(
            parent.checkpoint,
            control.policy,
            parent.weights,
            weights,
            entries,
            self._learning_rate,
            self._batch_size,
        )
        skill_totals = advance_skill_totals(parent.skill_totals, control, entries)
        self.result = TrainingState(weights, checkpoint, control, skill_totals)
        self._evaluating_workers.add(evaluating_worker)
        transition = MomentTransition(control.policy, self._learning_rate, sample_count, self._batch_size)
        held_out_set, draw = get_held_out_samples(control)
        request = EvaluateModel(self.key, held_out_set, weights.data, draw, self.next_scoring.subset_request)
        return request, transition

    def record_scores(self, name: str, message: ShardScores) -> None:
        if name not in self._unscored_workers:
            return
        if (entries := self._entries.get(name)) is None:
            raise IntegrityError("ShardScores arrived before ShardUpdate")
        is_applied = entries["status"] == Status.APPLIED
        member_indexes = entries["member_index"][is_applied].tolist()
        if sorted(message.scores) != member_indexes:
            raise IntegrityError(
                f"scores cover the members {sorted(message.scores)}; expected {member_indexes}"
            )
        entries["score"][is_applied] = [message.scores[index] for index in member_indexes]
        self._half_differences |= message.half_differences
        self._unscored_workers.remove(name)

    def record_loss(self, name: str, message: ModelLoss) -> None:
        if name in self._evaluating_workers:
            self._evaluating_workers.remove(name)
            self._validation_loss = message.validation_loss

    def build_payload(self, result: TrainingState, parent_hash: str) -> StepPayload:
        control = self._pin.control
        has_checkpoint = (self.key.step + 1) % CHECKPOINT_INTERVAL == 0
        checkpoint = encode_checkpoint(result.checkpoint) if has_checkpoint else None
        half_differences = [value for _, value in sorted(self._half_differences.items())]
        record = StepRecord(
            step=self.key.step,
            parent_hash=parent_hash,
            epoch=self.key.epoch,
            begin_revision=self._pin.revision,
            control_sequence=control.sequence,
            events=self._pin.events,
            timestamp=self._pin.unix_time,
            staleness=self.key.staleness,
            batch_size=self._batch_size,
            learning_rate=self._learning_rate,
            scoring=control.policy.scoring,
            validation_set=control.validation_set,
            validation_draw=self._pin.scoring.draw,
            scoring_subset=self._pin.scoring.subset,
            half_differences=np.array(half_differences, "<f4").tobytes(),
            validation_loss=self._validation_loss,
            weights_sha256=result.weights_sha256,
            checkpoint_sha256=compute_sha256(checkpoint) if checkpoint else None,
            workers=tuple(self._shards),
            backends=tuple(sorted(self._backends)),
            entries=encode_entries(self.merge_entries()),
        )
        return StepPayload(encode_record(record), result.encoded_weights, checkpoint)

    def merge_entries(self) -> Entries:
        # np.concatenate compares the fields of every pair of arrays, which takes longer than the copy.
        entries = np.frombuffer(b"".join(shard.tobytes() for shard in self._entries.values()), ENTRY_DTYPE)
        return entries.take(np.argsort(entries["member_index"]))
