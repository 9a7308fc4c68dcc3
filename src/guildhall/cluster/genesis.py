"""Builds model version 0 and the first events of the control log. This module imports PyTorch."""

import itertools
import tempfile
import time
from collections.abc import Iterable, Iterator, Mapping
from pathlib import Path

from msgspec import UNSET, UnsetType

from guildhall.accounting.control import events
from guildhall.accounting.control.months import get_calendar_month
from guildhall.accounting.manifest import Manifest, ModelSpec, RetentionPolicy
from guildhall.accounting.pay.currencies import get_default_decimal_count
from guildhall.accounting.pay.money import validate_currency_code
from guildhall.accounting.records import (
    compute_sha256,
)
from guildhall.cluster.seeding import Genesis
from guildhall.cluster.spec import CooperativeSpec, SyntheticProbe
from guildhall.config import FileSource, SyntheticSource
from guildhall.data import own_labels
from guildhall.data.batch import Batch, count_shared_samples, encode_batch
from guildhall.data.examples import Example, encode_documents, encode_examples, read_examples
from guildhall.data.held_out import MAX_HELD_OUT_SAMPLES, split_held_out_set
from guildhall.data.sources import open_dataset
from guildhall.data.synthetic import create_probe, create_validation_set
from guildhall.data.tokenizer import load_tokenizer
from guildhall.errors import InvalidInputError
from guildhall.learning.evaluation import LossEvaluator
from guildhall.learning.pool_coverage import require_unlabelled_text
from guildhall.learning.step_scoring import choose_held_out_interval
from guildhall.learning.update import create_second_moment
from guildhall.ledger.training.genesis import create_genesis_payload
from guildhall.models.factory import build_new_model
from guildhall.models.flat import FlatModel


def create_genesis(
    spec: CooperativeSpec, certificate_serials: Mapping[str, str], tokens: Iterable[events.TokenIssued]
) -> Genesis:
    """Return the initial ledger content. certificate_serials maps each node_id of spec to its serial."""
    model = build_new_model(spec.model)
    manifest = create_manifest(spec, model)
    validation, held_out_set = load_validation_samples(spec)
    require_unlabelled_text(spec.model, validation)
    held_out_sets = [held_out_set] if held_out_set else []
    skills = load_skills(spec, manifest, validation)
    changes: list[events.Change] = [
        events.CooperativeCreated(manifest, spec.policy, hash_batch(validation)),
        *(events.HeldOutSetReplaced(hash_batch(batch)) for batch in held_out_sets),
        events.PayRulesScheduled(spec.pay_rules.fill_settlement_rule("smoothed"), manifest.first_month),
        events.PayRulesAdopted(manifest.first_month),
        events.CurrencyDecimalsRecorded(get_default_decimal_count(manifest.currency)),
        events.RetentionChanged(spec.retention or RetentionPolicy()),
        *(events.MemberAdmitted(member.member_id) for member in spec.members),
        *_create_node_changes(spec, certificate_serials),
        *(
            events.SampleLimitChanged(member.member_id, size)
            for member in spec.members
            if (size := member.get_verified_size())
        ),
        *(change for change, _ in skills),
        *(events.ProfileEdited(member.member_id, 1, member.rules) for member in spec.members if member.rules),
        *tokens,
    ]
    loss, gradient = LossEvaluator(model, held_out_set or validation).compute_gradient_eagerly(
        model.initial_weights
    )
    second_moment = create_second_moment(gradient, model.moment_part_starts, model.moment_factor)
    payload = create_genesis_payload(changes, model.initial_weights, second_moment, loss, time.time())
    assets = [encode_batch(batch) for batch in (validation, *held_out_sets, *(probe for _, probe in skills))]
    return Genesis(payload=payload, assets=assets)


def create_manifest(spec: CooperativeSpec, model: FlatModel) -> Manifest:
    # Both calls raise InvalidInputError for an unknown name.
    current_month = get_calendar_month(time.time(), spec.time_zone)
    validate_currency_code(spec.currency)
    return Manifest(
        name=spec.name,
        model=spec.model,
        model_digest=model.digest,
        reference_output=model.reference_output,
        precise_output=model.precise_output,
        tokenizer_digest=load_tokenizer(spec.model).digest,
        parameter_shapes=model.parameter_shapes,
        seed=spec.seed,
        first_month=spec.first_month or current_month,
        time_zone=spec.time_zone,
        currency=spec.currency,
        held_out_interval=choose_held_out_interval(model),
    )


def _create_node_changes(
    spec: CooperativeSpec, certificate_serials: Mapping[str, str]
) -> Iterator[events.Change]:
    """An agent that reads files reports its own sample count, since the files may be on another host."""
    with tempfile.TemporaryDirectory() as cache_directory:
        for member in spec.members:
            for node_id, source in member.get_node_sources().items():
                yield events.NodeEnrolled(member.member_id, node_id, (certificate_serials[node_id],))
                if isinstance(source, SyntheticSource):
                    dataset = open_dataset(source, spec.model, Path(cache_directory))
                    yield events.NodeDataChanged(
                        member.member_id, node_id, dataset.sample_count, dataset.digest
                    )


def load_validation_samples(spec: CooperativeSpec) -> tuple[Batch, Batch | None]:
    """Return the pool and the held-out set."""
    source = spec.validation
    if isinstance(source, FileSource):
        return split_held_out_set(*encode_documents(spec.model, _read_source(spec.model, source)))
    held_out_count = min(source.sample_count, MAX_HELD_OUT_SAMPLES)
    samples = create_validation_set(
        spec.model, source.seed, held_out_count + source.sample_count, source.min_length
    )
    return samples[held_out_count:], samples[:held_out_count]


def load_skills(
    spec: CooperativeSpec, manifest: Manifest, validation: Batch
) -> list[tuple[events.SkillRegistered, Batch]]:
    """Return the registration and the probe of each skill of spec."""
    skills = []
    for skill in spec.skills:
        labels: tuple[str, ...] | UnsetType = UNSET
        if skill.has_own_labels:
            own_labels.require_trained_encoder(manifest)
            probe, labels = _load_own_labels(spec.model, skill.probe)
        else:
            probe = _load_samples(spec.model, skill.probe)
        require_disjoint_probe(skill.name, probe, validation)
        change = events.SkillRegistered(skill.name, hash_batch(probe), len(probe), skill.owner_id, labels)
        skills.append((change, probe))
    return skills


def require_disjoint_probe(skill: str, probe: Batch, validation: Batch) -> None:
    if shared_count := count_shared_samples(probe, validation):
        raise InvalidInputError(
            f"the probe of {skill=} shares {shared_count} samples with the validation set"
        )


def _load_samples(model: ModelSpec, source: SyntheticProbe | FileSource) -> Batch:
    match source:
        case SyntheticProbe():
            return create_probe(model, source.seed, source.task_index, source.sample_count, source.min_length)
        case FileSource():
            return encode_examples(model, _read_source(model, source))


def _load_own_labels(model: ModelSpec, source: SyntheticProbe | FileSource) -> tuple[Batch, tuple[str, ...]]:
    if isinstance(source, SyntheticProbe):
        return own_labels.create_synthetic_probe(
            model, source.seed, source.task_index, source.sample_count, source.min_length
        )
    streams = (own_labels.stream_own_examples(path, model, source.dialect) for path in source.paths)
    return own_labels.encode_own_labels(model, own_labels.omit_duplicates(itertools.chain(*streams)))


def _read_source(model: ModelSpec, source: FileSource) -> list[Example]:
    if not source.paths:
        raise InvalidInputError("paths=[] contain no examples")
    return [example for path in source.paths for example in read_examples(path, model, source.dialect)]


def hash_batch(batch: Batch) -> str:
    return compute_sha256(encode_batch(batch))
