"""The simulated cooperative: a four-parameter regression model, its data and its genesis record.

The encoder multiplies two features by its two weights. The trunk predicts the dot product of the result with
its own two weights. The loss is half the squared error.
"""

from collections.abc import Mapping, Sequence

import numpy as np
from numpy.typing import NDArray

from guildhall.accounting import events
from guildhall.accounting.genesis import create_genesis_payload
from guildhall.accounting.manifest import Manifest, ModelSpec, Task, TrainingPolicy
from guildhall.accounting.records import StepPayload, compute_sha256
from guildhall.accounting.validation_draw import ValidationDraw
from guildhall.learning.validation_pool import expand_draw

Floats = NDArray[np.float64]

FEATURE_COUNT = 2
PARAMETER_COUNT = 2 * FEATURE_COUNT
SEED = 1
FIRST_MONTH = "2027-01"
MODEL_DIGEST = "simulated"
DATASET_DIGEST = "simulated"
CERTIFICATE_SERIAL = "1"
SAMPLES_PER_NODE = 1000
VALIDATION_ASSET = b"validation set"
VALIDATION_SHA256 = compute_sha256(VALIDATION_ASSET)
HELD_OUT_ASSET = b"held-out set"
HELD_OUT_SHA256 = compute_sha256(HELD_OUT_ASSET)
TASKS = (Task("common", ("low", "high")), Task("rare", ("low", "high")))
# The loss of a skill is half the squared distance from the effective weights to its target.
SKILL_TARGETS = {"first": (1.0, 1.0), "second": (-1.0, -1.5)}


def get_tasks(start: int, count: int) -> NDArray[np.int32]:
    """Return the task indexes at those positions. Runs of 5 make some visits consist of one task."""
    return np.array(np.arange(start, start + count) // 5 % 3 == 0, np.int32)


def compute_skill_gain(skill: str, weights: Floats, update: Floats) -> float:
    errors = np.stack([weights, weights + update]).reshape(2, 2, -1).prod(axis=1) - SKILL_TARGETS[skill]
    loss, updated_loss = np.square(errors).sum(axis=1) / 2
    return float(loss - updated_loss)


def get_samples(node_index: int, start: int, count: int) -> tuple[Floats, Floats]:
    """Return the features and labels at positions [start, start + count) of a node's sample sequence."""
    features = np.sin(np.outer(np.arange(start, start + count) + 0.37 * node_index, (1.7, 2.9)))
    return features, features @ (3.0, -2.0)


_ASSET_SAMPLES = {
    VALIDATION_SHA256: get_samples(node_index=1000, start=0, count=32),
    HELD_OUT_SHA256: get_samples(node_index=1001, start=0, count=8),
}


def compute_validation_loss(weights: Floats, asset_sha256: str, draw: ValidationDraw | None) -> float:
    features, labels = _ASSET_SAMPLES[asset_sha256]
    errors = features @ (weights[:FEATURE_COUNT] * weights[FEATURE_COUNT:]) - labels
    if draw:
        errors = errors[expand_draw(draw, len(errors))]
    return float(errors @ errors) / (2 * len(errors))


def create_genesis(node_ids_by_member: Mapping[str, Sequence[str]], max_staleness: int = 0) -> StepPayload:
    """Only each member's first node has data in the record, so the orchestrator must append the others'."""
    manifest = Manifest(
        name="simulated",
        model=ModelSpec(tasks=TASKS),
        model_digest=MODEL_DIGEST,
        parameter_shapes={"encoder": (FEATURE_COUNT,), "trunk": (FEATURE_COUNT,)},
        seed=SEED,
        first_month=FIRST_MONTH,
    )
    policy = TrainingPolicy(
        target_batch_size=12,
        validation_draw_size=8,
        scoring="direct",
        learning_rate=0.02,
        decay_start_step=20,
        max_staleness=max_staleness,
    )
    changes: list[events.Change] = [
        events.CooperativeCreated(manifest, policy, VALIDATION_SHA256),
        events.HeldOutSetReplaced(HELD_OUT_SHA256),
    ]
    # Replicas store every probe, but nothing decodes one, so the validation asset serves.
    changes += [events.SkillRegistered(name, compute_sha256(VALIDATION_ASSET), 1) for name in SKILL_TARGETS]
    for member_id, node_ids in node_ids_by_member.items():
        changes.append(events.MemberAdmitted(member_id))
        changes += [events.NodeEnrolled(member_id, node_id, (CERTIFICATE_SERIAL,)) for node_id in node_ids]
        changes.append(events.NodeDataChanged(member_id, node_ids[0], SAMPLES_PER_NODE, DATASET_DIGEST))
    weights = np.array([0.5, -0.4, 0.3, 0.6], np.float32)
    loss = compute_validation_loss(weights.astype(np.float64), HELD_OUT_SHA256, None)
    return create_genesis_payload(changes, weights, np.ones_like(weights), loss, timestamp=0.0)
