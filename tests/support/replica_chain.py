"""Valid step payloads for a minimal model, with the results that a replica must reproduce."""

import copy

import numpy as np
from msgspec.structs import replace

from guildhall.accounting.control import events
from guildhall.accounting.control.state import apply_events
from guildhall.accounting.entries import Status, create_entries, encode_entries
from guildhall.accounting.manifest import Manifest, ModelSpec, Task, TrainingPolicy
from guildhall.accounting.records import (
    CHECKPOINT_INTERVAL,
    Head,
    StepPayload,
    StepRecord,
    compute_sha256,
    decode_record,
    encode_record,
)
from guildhall.accounting.steps.fingerprints import Fingerprinter
from guildhall.formats.weights import Checkpoint, encode_checkpoint, encode_weights
from guildhall.learning.update import advance_checkpoint

VALIDATION_SET = b"validation samples"
BATCH_SIZE = 4096


def create_member_changes(member_id):
    return [
        events.MemberAdmitted(member_id),
        events.NodeEnrolled(member_id, f"{member_id}-node", ("1",)),
        events.NodeDataChanged(member_id, f"{member_id}-node", 1000, "digest"),
    ]


def edit_record(payload, **fields):
    return replace(payload, record=encode_record(replace(decode_record(payload.record), **fields)))


class Chain:
    """payloads, heads, entries, weights and checkpoints are indexed by model version."""

    def __init__(self, member_count=3, parameter_count=16):
        manifest = Manifest(
            name="test",
            model=ModelSpec(tasks=(Task("task", ("no", "yes")),)),
            model_digest="digest",
            parameter_shapes={"weight": (parameter_count,)},
            seed=1,
            first_month="2999-01",
        )
        self.payloads, self.heads, self.entries, self.weights, self.checkpoints = [], [], [], [], []
        self.control = None
        # The records of these model versions have a held-out loss for each task.
        self.task_losses_by_version = {}
        self._revision = 0
        self._generator = np.random.default_rng(0)
        self._fingerprinter = Fingerprinter(manifest.seed, parameter_count)
        changes = [events.CooperativeCreated(manifest, TrainingPolicy(), compute_sha256(VALIDATION_SET))]
        for index in range(member_count):
            changes += create_member_changes(f"member-{index}")
        log = self._create_events(changes)
        self.control = apply_events(None, log)
        checkpoint = Checkpoint(np.ones(parameter_count, np.float32), np.zeros(member_count, np.int64))
        self._append_payload(0, log, create_entries(0), np.zeros(parameter_count, np.float32), checkpoint)

    @property
    def head(self):
        return self.heads[-1]

    def create_fork(self):
        """Return a copy whose later steps differ from this chain's."""
        fork = copy.deepcopy(self)
        (fork._generator,) = self._generator.spawn(1)
        return fork

    def append_steps(self, step_count, epoch=1):
        return [self.append_step(epoch=epoch) for _ in range(step_count)]

    def append_step(self, *changes, epoch=1):
        self._revision += 1
        return self.append_pinned_step(epoch, self._revision, self._create_events(changes))

    def append_pinned_step(self, epoch, begin_revision, log):
        self._revision = begin_revision
        self.control = apply_events(self.control, log)
        members, policy, parent = self.control.list_enrolled_members(), self.control.policy, self.weights[-1]
        updates = 1e-3 * self._generator.standard_normal((len(members), len(parent)), np.float32)
        entries = self._create_entries(members, updates)
        weights = parent + updates[entries["status"] == Status.APPLIED].sum(axis=0)
        checkpoint = advance_checkpoint(
            self.checkpoints[-1], policy, parent, weights, entries, policy.learning_rate, BATCH_SIZE
        )
        return self._append_payload(epoch, log, entries, weights, checkpoint)

    def sum_scores(self, member_index, model_version):
        """Return the member's (credit, penalty) at model_version, without the code under test."""
        rows = np.concatenate(self.entries[: model_version + 1])
        scores = rows["score"][rows["member_index"] == member_index].tolist()
        return sum(score for score in scores if score > 0), -sum(score for score in scores if score < 0)

    def _create_events(self, changes):
        first_sequence = self.control.sequence + 1 if self.control else 1
        step = max(0, len(self.payloads) - 1)
        return tuple(
            events.Event(sequence, change, step, self._revision)
            for sequence, change in enumerate(changes, first_sequence)
        )

    def _create_entries(self, members, updates):
        entries = create_entries(len(members))
        entries["member_index"] = [member.index for member in members]
        entries["node_index"] = [next(iter(member.nodes.values())).index for member in members]
        entries["profile_version"] = [member.profile.version for member in members]
        entries["status"], entries["sample_count"] = Status.APPLIED, 2
        entries["sample_start"] = 2 * self.head.model_version
        entries["score"] = self._generator.integers(-500, 1000, len(members))
        entries["fingerprint"] = [self._fingerprinter.compute_fingerprint(update) for update in updates]
        for member, entry in zip(members, entries, strict=True):
            if reason := member.withholding_reason:
                entry["status"], entry["reason"] = Status.SKIPPED, reason
                entry["sample_count"] = entry["score"] = 0
        return entries

    def _append_payload(self, epoch, log, entries, weights, checkpoint):
        version, control = len(self.payloads), self.control
        encoded_weights = encode_weights(weights, control.manifest.parameter_shapes)
        encoded_checkpoint = None if version % CHECKPOINT_INTERVAL else encode_checkpoint(checkpoint)
        record = StepRecord(
            step=version - 1,
            parent_hash=self.head.hash if version else "",
            epoch=epoch,
            begin_revision=self._revision,
            control_sequence=control.sequence,
            events=log,
            timestamp=0.0,
            batch_size=BATCH_SIZE,
            learning_rate=control.policy.learning_rate,
            scoring=control.policy.scoring,
            validation_set=control.validation_set,
            validation_loss=1.0,
            task_losses=self.task_losses_by_version.get(version, ()),
            weights_sha256=compute_sha256(encoded_weights),
            checkpoint_sha256=encoded_checkpoint and compute_sha256(encoded_checkpoint),
            workers=("worker-0",),
            entries=encode_entries(entries),
        )
        payload = StepPayload(encode_record(record), encoded_weights, encoded_checkpoint)
        self.payloads.append(payload)
        self.heads.append(Head(version, compute_sha256(payload.record), control.sequence))
        self.entries.append(entries)
        self.weights.append(weights)
        self.checkpoints.append(checkpoint)
        return payload
