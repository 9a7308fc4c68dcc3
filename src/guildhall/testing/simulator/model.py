"""The simulated cooperative: a classifier with four parameters, its data and its genesis record.

The encoder multiplies two features by its two weights. The trunk's dot product of the result with its own two
weights is the logit of each task's second label. That of the first label is 0.
"""

import functools
from collections.abc import Mapping, Sequence

import numpy as np
from numpy.typing import NDArray

from guildhall.accounting.control import events
from guildhall.accounting.control.pay_rules import PayRules
from guildhall.accounting.manifest import Manifest, ModelSpec, ScoringMethod, Task, TrainingPolicy, VisitCodec
from guildhall.accounting.records import StepPayload, compute_sha256
from guildhall.data.batch import Batch, encode_batch
from guildhall.ledger.training.genesis import create_genesis_payload

Floats = NDArray[np.float64]

FEATURE_COUNT = 2
PARAMETER_COUNT = 2 * FEATURE_COUNT
PARAMETER_SHAPES: dict[str, tuple[int, ...]] = {"encoder": (FEATURE_COUNT,), "trunk": (FEATURE_COUNT,)}
SEED = 1
FIRST_MONTH = "2027-01"
MODEL_DIGEST = "simulated"
CERTIFICATE_SERIAL = "1"
NOISE_KEY = b"simulated"
SAMPLES_PER_NODE = 1000
SMALL_MEMBER_SAMPLE_LIMIT = 100
TASKS = (Task("common", ("low", "high")), Task("rare", ("low", "high")))
SPEC = ModelSpec(tasks=TASKS, vocabulary_size=256, sequence_length=FEATURE_COUNT)
# Stricter than the defaults, so that honest members are discounted within a short run.
PAY_RULES = PayRules(max_norm_percent=100)


@functools.cache
def get_samples(seed: int, sample_count: int = SAMPLES_PER_NODE) -> Batch:
    """The seed of a node's data is its index."""
    generator = np.random.RandomState(seed)
    tokens = generator.randint(SPEC.vocabulary_size, size=(sample_count, FEATURE_COUNT), dtype=np.int32)
    noise = generator.normal(0, SPEC.vocabulary_size / 4, sample_count)
    return Batch(
        tokens=tokens,
        lengths=np.full(sample_count, FEATURE_COUNT, np.int32),
        tasks=np.array(generator.random_sample(sample_count) < 0.4, np.int32),
        labels=np.array(tokens[:, 0] - tokens[:, 1] > noise, np.int32),
    )


VALIDATION_SET = get_samples(1000, 32)
HELD_OUT_SET = get_samples(1001, 4)
PROBES = {"first": get_samples(1002, 3), "second": get_samples(1003, 8)}
ASSETS = [encode_batch(samples) for samples in (VALIDATION_SET, HELD_OUT_SET, *PROBES.values())]
# Only a genesis with has_projections registers these.
PROJECTED_PROBES = {"third": get_samples(1004, 16), "fourth": get_samples(1005, 18)}
ASSETS += map(encode_batch, PROJECTED_PROBES.values())


def get_features(samples: Batch) -> Floats:
    return np.asarray(samples.tokens * (4 / SPEC.vocabulary_size) - 2, np.float64)


def compute_losses(weights: Floats, samples: Batch) -> Floats:
    logits = get_features(samples) @ (weights[:FEATURE_COUNT] * weights[FEATURE_COUNT:])
    return np.asarray(np.logaddexp(0, logits) - samples.labels * logits)


def compute_gradients(weights: Floats, samples: Batch) -> Floats:
    """Return an array of shape [sample_count, PARAMETER_COUNT]."""
    encoder, trunk = weights.reshape(2, -1)
    features = get_features(samples)
    errors = 1 / (1 + np.exp(-features @ (encoder * trunk))) - samples.labels
    return np.asarray(errors[:, None] * np.hstack([features * trunk, features * encoder]))


def create_genesis(
    node_ids_by_member: Mapping[str, Sequence[str]],
    *,
    scoring: ScoringMethod = "direct",
    visit_codec: VisitCodec = "float32",
    pay_rules: PayRules | None = None,
    target_batch_size: int = 12,
    small_member_count: int = 0,
    has_projections: bool = False,
) -> StepPayload:
    """Only each member's first node has data in the record, so the orchestrator must append the others'.

    A node's dataset_digest is its member_id. The first small_member_count members have a sample limit.
    """
    manifest = Manifest(
        name="simulated",
        model=SPEC,
        model_digest=MODEL_DIGEST,
        parameter_shapes=PARAMETER_SHAPES,
        seed=SEED,
        first_month=FIRST_MONTH,
    )
    policy = TrainingPolicy(
        target_batch_size=target_batch_size,
        validation_draw_size=12,
        max_validation_draw_size=24,
        scoring=scoring,
        visit_codec=visit_codec,
        scoring_subset_size=6,
        learning_rate=0.02,
        decay_start_step=20,
        pause_on_convergence=False,
        # A few members and steps then have periods.
        max_period_share=1,
    )
    validation_set, held_out_set, *probes = map(compute_sha256, ASSETS)
    changes: list[events.Change] = [
        events.CooperativeCreated(manifest, policy, validation_set),
        events.HeldOutSetReplaced(held_out_set),
    ]
    if pay_rules:
        changes += [events.PayRulesScheduled(pay_rules, FIRST_MONTH), events.PayRulesAdopted(FIRST_MONTH)]
    skills = PROBES | PROJECTED_PROBES if has_projections else PROBES
    for (name, samples), probe in zip(skills.items(), probes, strict=False):
        changes.append(events.SkillRegistered(name, probe, len(samples)))
    for member_id, node_ids in node_ids_by_member.items():
        changes.append(events.MemberAdmitted(member_id))
        changes += [events.NodeEnrolled(member_id, node_id, (CERTIFICATE_SERIAL,)) for node_id in node_ids]
        changes.append(events.NodeDataChanged(member_id, node_ids[0], SAMPLES_PER_NODE, member_id))
    for member_id in list(node_ids_by_member)[:small_member_count]:
        changes.append(events.SampleLimitChanged(member_id, SMALL_MEMBER_SAMPLE_LIMIT))
    weights = np.array([0.5, -0.4, 0.3, 0.6], np.float32)
    loss = float(compute_losses(weights.astype(np.float64), HELD_OUT_SET).mean())
    return create_genesis_payload(changes, weights, np.full_like(weights, 0.1), loss, timestamp=0.0)
