"""Recomputes a member's past updates from its own data, with the code that agents and workers run."""

import functools
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from guildhall import schemas
from guildhall.accounting.profiles import (
    HELD_OUT_SUFFIX,
    PROJECTION_SUFFIX,
    Rule,
    get_probe_name,
    get_probe_names,
    get_probe_skill,
    get_total_name,
    list_projected_rules,
    list_summed_rules,
)
from guildhall.accounting.steps.noise_floor import count_floor_samples
from guildhall.accounting.steps.skill_totals import MemberTotals
from guildhall.client import Client
from guildhall.codecs.probe_gradients import choose_level_size, compute_product_error
from guildhall.codecs.visits import derive_weights_seed
from guildhall.config import AgentConfig
from guildhall.data.batch import Batch, decode_batch
from guildhall.data.file_dataset import FileDataset
from guildhall.data.sources import Dataset, DatasetChangedError
from guildhall.errors import InvalidInputError
from guildhall.formats.entries import MAX_TOTAL_RULE_COUNT, Codec
from guildhall.formats.versions import RECORD_FORMAT
from guildhall.formats.weights import Vector
from guildhall.learning.exclusion import count_tasks, list_excluded_tasks, omit_tasks
from guildhall.learning.filter import RuleContext, evaluate_rules
from guildhall.learning.planner import derive_permutation_seed, derive_visit_seed, get_sample_indexes
from guildhall.learning.projection import DirectionBuilder, HeldOutBaseline, Projection, split_probe
from guildhall.learning.skill_baseline import (
    ProbeEvaluator,
    ProbeResult,
    SkillBaseline,
    create_probe_evaluator,
    evaluate_probe,
)
from guildhall.learning.update import UpdateBuilder, compute_scale
from guildhall.learning.verdict import Verdict
from guildhall.member.node_data import find_recorded_dataset, list_indexed_datasets
from guildhall.member.rounded_visits import repeat_visit
from guildhall.member.step_state import StepState
from guildhall.models.code_identity import find_code_mismatch
from guildhall.models.factory import build_stored_model
from guildhall.protection.noise_keys import (
    NoiseKeyError,
    find_noise_seed,
    get_noise_key_path,
    read_noise_key,
)
from guildhall.protection.updates import UpdateNoise, create_update
from guildhall.wire.step_messages import StepKey

# In units of an 8-bit gradient or a 16-bit share: by how much float32 results differ between processors.
BOUNDARY_MARGIN = 2.0**-11


class RecomputedUpdate(NamedTuple):
    values: Vector
    # The same, with the lower or the higher level for each element that is on a rounding boundary. The node's
    # processor may have given either.
    rounded_down: Vector
    rounded_up: Vector


class MissingNodeError(InvalidInputError):
    """The step visited a node whose agent configuration was not given."""


class OtherModelError(InvalidInputError):
    """An agent configuration has another model than the step."""


class UpdateRecomputer:
    """The model comes from the member's own configs, never from a factory that the service names."""

    def __init__(
        self, client: Client, member_id: str, configs: Sequence[AgentConfig], model: schemas.ModelManifest
    ) -> None:
        self._client = client
        self._owner_id = member_id
        self._first_version = model.first_version
        self.manifest = model.manifest
        _validate_configs(configs, client.get_member(member_id), self.manifest.model_digest)
        self._configs = {config.name: config for config in configs}
        self._model = build_stored_model(configs[0].model)
        if reason := find_code_mismatch(self._model, self.manifest):
            raise OtherModelError(f"for the model of that step, {reason}")
        # Bounded by the sizes that the member's nodes reported and by the skills that its rules name.
        self._get_dataset = functools.cache(self._open_dataset)
        self._get_indexed_datasets = functools.cache(self._list_indexed_datasets)
        self._get_evaluator = functools.cache(self._create_evaluator)
        # Holds the probes of a step's projection, which its rules need again.
        self._get_result = functools.lru_cache(MAX_TOTAL_RULE_COUNT)(self._evaluate_probe)

    def read_visit(
        self, entry: schemas.Entry, state: StepState, rules: Sequence[Rule], *, is_draft: bool = False
    ) -> Batch:
        """Return the rows of the entry's path that rules do not exclude.

        is_draft means that the entry had other rules. Raises MissingNodeError or DatasetChangedError.
        """
        [visit] = entry.path
        if visit.node_id not in self._configs:
            raise MissingNodeError(
                f"step={entry.step} visited node_id={visit.node_id!r}; give that node's agent configuration"
            )
        node = state.inputs.member.nodes[visit.node_id]
        return self._read_samples(
            state.step, visit, node, list_excluded_tasks(self._model.spec, rules), is_draft
        )

    def derive_noise_seed(self, entry: schemas.Entry) -> bytes | None:
        """Return None for an update without noise. Call read_visit first. Raises NoiseKeyError."""
        [visit] = entry.path
        if visit.noise_nonce is None:
            return None
        nonce, config = bytes.fromhex(visit.noise_nonce), self._configs[visit.node_id]
        if seed := find_noise_seed(read_noise_key(config), nonce):
            return seed
        raise NoiseKeyError(
            f"the noise_nonce of step={entry.step} is not from the noise key {get_noise_key_path(config)}; "
            f"use the key that node_id={visit.node_id!r} had at that step"
        )

    def create_projection(
        self, state: StepState, rules: Sequence[Rule], margin_exponent: int = 0
    ) -> Projection | None:
        if not (names := list(map(get_probe_name, list_projected_rules(rules)))):
            return None
        scale = compute_scale(state.inputs.policy, state.second_moment)
        builder = DirectionBuilder(self._model, state.parent_weights, scale)
        return Projection(
            [
                builder.create_direction(
                    self._get_result(state, name).gradient, self._get_evaluator(name).batch.has_own_labels
                )
                for name in names
            ],
            margin_exponent,
        )

    def recompute_update(
        self, state: StepState, batch: Batch, noise_seed: bytes | None, projection: Projection | None = None
    ) -> RecomputedUpdate:
        step = state.step
        policy = state.inputs.policy
        seed_version = step.step if step.format_version == 1 else state.traversed_version
        dropout_seed = derive_visit_seed(self.manifest.seed, seed_version, state.inputs.member.index)
        seeds = derive_weights_seed(self.manifest.seed, step.step), dropout_seed
        biases = 0.0, -BOUNDARY_MARGIN, BOUNDARY_MARGIN
        updates = repeat_visit(self._model, state.traversed_weights, batch, state.codec, *seeds, biases)
        scale = compute_scale(policy, state.second_moment)
        noise = None
        if noise_seed:
            # Before format version 5, an update with noise had no further norm limit.
            has_floor = step.format_version >= 5
            floor_count = count_floor_samples(self.manifest.model, len(batch)) if has_floor else 0
            key = StepKey(step.epoch, step.step)
            noise = UpdateNoise(noise_seed, key, state.inputs.member.index, floor_count)
        builder = UpdateBuilder(scale, policy, step.learning_rate, step.batch_size)
        if state.codec == Codec.INT16_SHARES:
            updates = [updates[0].copy() for _ in biases]
        for update, bias in zip(updates, biases, strict=False):
            arguments = update, len(batch), state.discount, noise
            create_update(
                builder,
                *arguments,
                codec=state.codec,
                int32_unit=state.unit,
                bias=bias,
                projection=projection,
            )
        return RecomputedUpdate(*updates * (len(biases) // len(updates)))

    def list_other_roundings(
        self, state: StepState, update: RecomputedUpdate, rules: Sequence[Rule]
    ) -> list[Vector]:
        """Return the roundings of update that give the least and the greatest measurement of each rule."""
        if not (differences := update.rounded_up - update.rounded_down).any():
            return []
        directions = [update.values] + [
            self._get_result(state, name).gradient for name in get_probe_names(rules)
        ]
        return [
            np.where(sign * direction * differences > 0, update.rounded_up, update.rounded_down)
            for direction in directions
            for sign in (1, -1)
        ]

    def evaluate_rules(
        self,
        state: StepState,
        update: Vector,
        rules: Sequence[Rule],
        batch: Batch,
        skill_totals: MemberTotals,
    ) -> Verdict:
        # Downloaded first, because the filter would report a network failure as a rule error.
        evaluators = {name: self._get_evaluator(name) for name in get_probe_names(rules)}

        def get_baseline(name: str) -> SkillBaseline:
            return SkillBaseline(evaluators[name], state.parent_weights, self._get_result(state, name))

        def get_held_out(name: str) -> HeldOutBaseline:
            evaluator = self._get_evaluator(get_probe_skill(name) + HELD_OUT_SUFFIX)
            return HeldOutBaseline(evaluator, state.parent_weights, self._get_result(state, name).head)

        task_counts = count_tasks(self._model.spec, batch.tasks)
        return evaluate_rules(
            update, rules, RuleContext(get_baseline, task_counts, skill_totals, get_held_out)
        )

    def list_rounding_errors(
        self, state: StepState, update: RecomputedUpdate, rules: Sequence[Rule]
    ) -> list[float]:
        """Return how much the elements on a rounding boundary can change each element of skill_gains."""
        if not (differences := update.rounded_up - update.rounded_down).any():
            return []
        results = (self._get_result(state, get_total_name(rule)) for rule in list_summed_rules(rules))
        return [float(np.abs(result.gradient * differences).sum()) for result in results]

    def compute_directional_error(self, state: StepState, update: Vector, probe_name: str) -> float:
        """Bound the error of a change that a protected node computed from a probe's 8-bit gradient."""
        result = self._get_result(state, probe_name)
        level_size = choose_level_size(result.gradient, result.gradient_norm, is_precise=False)
        return compute_product_error(level_size, result.gradient_norm) * float(np.linalg.norm(update))

    def _read_samples(
        self,
        step: schemas.Step,
        visit: schemas.Visit,
        node: schemas.NodeInfo,
        excluded_tasks: Sequence[int],
        is_draft: bool,
    ) -> Batch:
        dataset = self._get_dataset(node.node_id, node.sample_count, node.dataset_digest)
        message = f"the data of node_id={node.node_id!r} differs from what step={step.step} used"
        if dataset is None:
            raise DatasetChangedError(
                f"{message}: it does not begin with the recorded sample_count={node.sample_count} samples "
                f"of digest={node.dataset_digest}"
            )
        seed = derive_permutation_seed(self.manifest.seed, step.epoch, step.format_version)
        indexes = get_sample_indexes(
            seed, node.index, dataset.sample_count, visit.sample_start, visit.sample_count
        )
        try:
            batch = omit_tasks(dataset.read_batch(indexes), excluded_tasks)
            # Agents before release 0.4.0 omitted no further rows.
            if isinstance(dataset, FileDataset) and (
                is_draft or visit.excluded_count > len(indexes) - len(batch)
            ):
                version = RECORD_FORMAT.version if is_draft else step.format_version
                batch = omit_tasks(dataset.read_batch(indexes, excluded_tasks, version), excluded_tasks)
                if not is_draft and len(indexes) - len(batch) != visit.excluded_count:
                    # The agent may have had an index with the same samples, of which it omitted fewer.
                    others = self._get_indexed_datasets(node.node_id, node.sample_count, node.dataset_digest)
                    batches = (
                        omit_tasks(each.read_batch(indexes, excluded_tasks, version), excluded_tasks)
                        for each in others
                    )
                    row_count = len(indexes) - visit.excluded_count
                    return next((each for each in batches if len(each) == row_count), batch)
            return batch
        except DatasetChangedError as error:
            raise DatasetChangedError(f"{message}: {error}") from error

    def _open_dataset(self, node_id: str, sample_count: int, digest: str) -> Dataset | None:
        return find_recorded_dataset(self._configs[node_id], sample_count, digest)

    def _list_indexed_datasets(self, node_id: str, sample_count: int, digest: str) -> list[FileDataset]:
        return list_indexed_datasets(self._configs[node_id], sample_count, digest)

    def _evaluate_probe(self, state: StepState, name: str) -> ProbeResult:
        return evaluate_probe(self._get_evaluator(name), state.parent_weights)

    def _create_evaluator(self, name: str) -> ProbeEvaluator:
        """name is a skill's, with PROJECTION_SUFFIX or HELD_OUT_SUFFIX for a part of its probe."""
        if name != (skill := get_probe_skill(name)):
            parts = split_probe(self._get_evaluator(skill).batch)
            part = parts.projection if name.endswith(PROJECTION_SUFFIX) else parts.held_out
            return create_probe_evaluator(self._model, part)
        probe = self._client.download_probe(skill, self._first_version, self._owner_id)
        return create_probe_evaluator(self._model, decode_batch(probe))


def _validate_configs(configs: Sequence[AgentConfig], member: schemas.MemberInfo, model_digest: str) -> None:
    names = [config.name for config in configs]
    if not names or len(set(names)) < len(names) or not member.nodes.keys() >= set(names):
        raise InvalidInputError(
            f"the agent configurations have names={names}; expected one or more distinct nodes of "
            f"member_id={member.member_id!r}, which has {list(member.nodes)}"
        )
    for config in configs:
        if (digest := build_stored_model(config.model).digest) != model_digest:
            raise OtherModelError(
                f"the configuration of node_id={config.name!r} has model_digest={digest}; "
                f"the cooperative has {model_digest} at that step. For a step before a model change, "
                "give the copy that `guildhall node update-model` kept"
            )
