"""Moves a running cooperative to the model of a cooperative file. This module imports PyTorch."""

import asyncio
import contextlib
import functools
from dataclasses import dataclass

import numpy as np
import safetensors.numpy
from msgspec.structs import replace

from guildhall.accounting.control.events import Change, Event, ModelChanged, SkillRegistered
from guildhall.accounting.control.model_changes import PERMANENT_MANIFEST_FIELDS, carry_default_task
from guildhall.accounting.control.state import ControlState, apply_events
from guildhall.accounting.manifest import Manifest, ModelSpec
from guildhall.accounting.records import Head
from guildhall.cluster import genesis
from guildhall.cluster.generation import complete_existing_model
from guildhall.cluster.spec import CooperativeSpec
from guildhall.data.batch import Batch, decode_batch, encode_batch
from guildhall.data.own_labels import has_trained_encoder
from guildhall.data.tokenizer import load_tokenizer, pin_revision
from guildhall.errors import ConflictError, InvalidInputError, NotFoundError
from guildhall.formats.weights import Vector, decode_weights
from guildhall.learning.carry_over import carry_samples, carry_weights
from guildhall.learning.evaluation import LossEvaluator
from guildhall.learning.update import create_second_moment
from guildhall.ledger.client import LedgerClient
from guildhall.ledger.replication.replica_client import ReplicaClient
from guildhall.ledger.training.model_change import NextModel, commit_model_change
from guildhall.models.code_identity import find_code_mismatch
from guildhall.models.factory import build_exported_model, build_new_model
from guildhall.models.options import complete_options


@dataclass(frozen=True, kw_only=True)
class ChangePlan:
    changes: list[Change]
    # The state after changes.
    control: ControlState
    weights: Vector
    carried_parameter_count: int
    probes: list[Batch]


class ModelChange:
    """Of spec, only the model, the validation samples and the operator's skills apply.

    manifest is the ledger's. Call create_plan for a preview, which stores nothing, and then commit_change.
    """

    def __init__(self, spec: CooperativeSpec, manifest: Manifest, *, reset_weights: bool = False) -> None:
        self._spec = replace(spec, model=_complete_model(spec.model, manifest.model))
        self._previous = manifest
        self._reset_weights = reset_weights
        self._model = build_new_model(self._spec.model)
        permanent_fields = {name: getattr(manifest, name) for name in PERMANENT_MANIFEST_FIELDS}
        self._manifest = genesis.create_manifest(replace(self._spec, **permanent_fields), self._model)
        has_same_code = find_code_mismatch(self._model, manifest) is None
        self.is_committed = self._model.digest == manifest.model_digest and has_same_code
        if self.is_committed and self._spec.model != manifest.model:
            raise InvalidInputError(
                f"tokenizer={self._spec.model.tokenizer!r} at this revision has the files of the ledger's "
                f"tokenizer={manifest.model.tokenizer!r}, and no other setting differs"
            )

    async def has_initial_weights(self, replicas: ReplicaClient, head: Head) -> bool:
        """Return whether the weights at head are the model's initial ones."""
        weights = decode_weights(await replicas.get_weights(head, head.model_version))
        return np.array_equal(weights, self._model.initial_weights)

    async def create_plan(self, replicas: ReplicaClient, head: Head, control: ControlState) -> ChangePlan:
        if control.manifest != self._previous:
            raise ConflictError("another command has changed the model meanwhile")
        weights = await replicas.get_weights(head, head.model_version)
        probes = {}
        for name, skill in control.skills.items():
            # A skill whose probe every replica lacks becomes outdated, so its owner can register it again.
            with contextlib.suppress(NotFoundError):
                if name not in control.outdated_skills:
                    probes[name] = await replicas.get_asset(skill.probe)
        return await asyncio.to_thread(self._compute_plan, head, control, weights, probes)

    async def commit_change(self, ledger: LedgerClient) -> ControlState:
        """Return the control state after the change. See commit_model_change for the errors."""
        pool, held_out_set = self._validation_samples
        evaluator = LossEvaluator(self._model, held_out_set or pool)

        async def build_next_model(head: Head, control: ControlState) -> NextModel:
            plan = await self.create_plan(ledger.replicas, head, control)
            for batch in filter(None, (pool, held_out_set, *plan.probes)):
                await ledger.replicas.put_asset(await asyncio.to_thread(encode_batch, batch))
            loss, gradient = await asyncio.to_thread(evaluator.compute_gradient_eagerly, plan.weights)
            moment = await asyncio.to_thread(
                create_second_moment, gradient, self._model.moment_part_starts, self._model.moment_factor
            )
            return NextModel(
                changes=plan.changes, weights=plan.weights, second_moment=moment, validation_loss=loss
            )

        return await commit_model_change(ledger, build_next_model)

    @functools.cached_property
    def _validation_samples(self) -> tuple[Batch, Batch | None]:
        pool, held_out_set = genesis.load_validation_samples(self._spec)
        tasks = self._spec.model.tasks
        if missing_names := [task.name for index, task in enumerate(tasks) if index not in pool.tasks]:
            raise InvalidInputError(
                f"the validation pool would have no sample of tasks={missing_names}, so data for them would "
                "earn nothing; add examples to the files of [validation]"
            )
        return pool, held_out_set

    @functools.cached_property
    def _has_same_tokens(self) -> bool:
        previous, model = self._previous.model, self._spec.model
        if (previous.tokenizer, previous.vocabulary_size) != (model.tokenizer, model.vocabulary_size):
            return False
        if previous.tokenizer != "hashing" and not previous.revision:
            # Raises if the files under that name were replaced.
            build_exported_model(previous, self._previous.model_digest)
        previous = replace(previous, sequence_length=model.sequence_length)
        return load_tokenizer(previous).digest == load_tokenizer(model).digest

    def _compute_plan(
        self, head: Head, control: ControlState, encoded_weights: bytes, encoded_probes: dict[str, bytes]
    ) -> ChangePlan:
        previous = self._previous
        pool, held_out_set = self._validation_samples
        # Trained values mean nothing beside other tokens, or the frozen weights of another seed.
        has_same_base = self._has_same_tokens and previous.model.seed == self._spec.model.seed
        trained = safetensors.numpy.load(encoded_weights) if has_same_base and not self._reset_weights else {}
        weights, carried_count = carry_weights(trained, previous.model, self._model)
        model = self._spec.model
        is_extension = model == replace(
            previous.model, tasks=model.tasks, sequence_length=model.sequence_length
        )
        probes = self._carry_probes(encoded_probes)
        # A node accepts only one probe of a skill for each model, so one that differs is registered again.
        for earlier in control.earlier_models:
            if earlier.manifest.model_digest == self._manifest.model_digest:
                probes = {
                    name: probe
                    for name, probe in probes.items()
                    if earlier.probes.get(name) in (None, genesis.hash_batch(probe))
                }
        for name, probe in probes.items():
            if control.skills[name].owner_id is None:
                genesis.require_disjoint_probe(name, probe, pool)
        new_skills = self._load_new_skills(set(probes), pool)
        changes: list[Change] = [
            ModelChanged(
                manifest=self._manifest,
                validation_set=genesis.hash_batch(pool),
                held_out_set=genesis.hash_batch(held_out_set) if held_out_set else None,
                probes={name: genesis.hash_batch(probe) for name, probe in probes.items()},
                keeps_weights=is_extension and carried_count == previous.parameter_count,
            ),
            *(change for change, _ in new_skills),
        ]
        events = (
            Event(sequence, change, head.model_version)
            for sequence, change in enumerate(changes, control.sequence + 1)
        )
        return ChangePlan(
            changes=changes,
            control=apply_events(control, events),
            weights=weights,
            carried_parameter_count=carried_count,
            probes=[*probes.values(), *(probe for _, probe in new_skills)],
        )

    def _carry_probes(self, encoded_probes: dict[str, bytes]) -> dict[str, Batch]:
        return {
            name: probe
            for name, data in encoded_probes.items()
            if self._has_same_tokens
            and (probe := carry_samples(decode_batch(data), self._previous.model, self._spec.model))
            and (has_trained_encoder(self._manifest) or not probe.has_own_labels)
        }

    def _load_new_skills(self, carried_names: set[str], pool: Batch) -> list[tuple[SkillRegistered, Batch]]:
        """Only a member may replace its own probe."""
        skills = tuple(
            skill for skill in self._spec.skills if skill.owner_id is None and skill.name not in carried_names
        )
        return genesis.load_skills(replace(self._spec, skills=skills), self._manifest, pool)


def _complete_model(model: ModelSpec, previous: ModelSpec) -> ModelSpec:
    """On the same base model, omitted options and an omitted revision keep their meaning."""
    if (model.factory, model.tokenizer) != (previous.factory, previous.tokenizer):
        return pin_revision(complete_options(carry_default_task(model, previous)))
    return complete_existing_model(model, previous)
