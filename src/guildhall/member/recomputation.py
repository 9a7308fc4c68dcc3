"""Recomputes a member's past updates from its own data, with the code that agents and workers run."""

import functools
from collections.abc import Sequence
from dataclasses import dataclass

from guildhall import schemas
from guildhall.accounting.profiles import Rule, get_skill_names
from guildhall.accounting.records import compute_sha256
from guildhall.accounting.weights import Vector, decode_checkpoint, decode_weights
from guildhall.client import Client
from guildhall.config import AgentConfig
from guildhall.data.batch import Batch, decode_batch
from guildhall.data.sources import Dataset, DatasetChangedError
from guildhall.errors import IntegrityError, InvalidInputError
from guildhall.learning.evaluation import LossEvaluator
from guildhall.learning.filter import UpdateFilter
from guildhall.learning.planner import derive_visit_seed, get_sample_indexes
from guildhall.learning.traversal import EncoderPass, run_trunk
from guildhall.learning.update import build_update, compute_scale
from guildhall.learning.verdict import Verdict
from guildhall.member.node_data import open_node_dataset
from guildhall.models.factory import build_model


class MissingNodeError(InvalidInputError):
    """The step visited a node whose agent configuration was not given."""


@dataclass(frozen=True)
class RecomputedUpdate:
    parent_weights: Vector
    update: Vector


class UpdateRecomputer:
    """The model comes from the member's own configs, never from a factory that the service names."""

    def __init__(self, client: Client, member_id: str, configs: Sequence[AgentConfig]) -> None:
        self._client = client
        self.manifest = client.get_cooperative().manifest
        _validate_configs(configs, client.get_member(member_id), self.manifest.model_digest)
        self._configs = {config.name: config for config in configs}
        self._model = build_model(configs[0].model)
        # Bounded by the member's node count and by the skills that its rules name.
        self._get_dataset = functools.cache(self._open_dataset)
        self._get_evaluator = functools.cache(self._create_evaluator)

    def recompute_update(self, entry: schemas.Entry) -> RecomputedUpdate:
        """entry must have a path. Raises MissingNodeError, DatasetChangedError or ExpiredError."""
        [visit] = entry.path
        if visit.node_id not in self._configs:
            raise MissingNodeError(
                f"step={entry.step} visited node_id={visit.node_id!r}; give that node's agent configuration"
            )
        inputs = self._client.get_step_inputs(entry.member_id, entry.step)
        batch = self._read_samples(entry.step, visit, inputs.member.nodes[visit.node_id])
        step, weights = self._client.get_step(entry.step), self._download_weights(entry.step)
        checkpoint = decode_checkpoint(self._client.download_optimizer_state(entry.step))
        dropout_seed = derive_visit_seed(self.manifest.seed, entry.step, inputs.member.index)
        gradient = self._compute_gradient(weights, batch, dropout_seed)
        scale = compute_scale(inputs.policy, checkpoint.second_moment)
        update = build_update(gradient, scale, inputs.policy, step.learning_rate, len(batch), step.batch_size)
        return RecomputedUpdate(weights, update)

    def evaluate_rules(self, recomputed: RecomputedUpdate, rules: Sequence[Rule]) -> Verdict:
        # Downloaded first, because the filter would report a network failure as a rule error.
        evaluators = {skill: self._get_evaluator(skill) for skill in get_skill_names(rules)}
        update_filter = UpdateFilter(recomputed.parent_weights, evaluators.__getitem__)
        return update_filter.evaluate_rules(recomputed.update, rules)

    def _read_samples(self, step: int, visit: schemas.Visit, node: schemas.NodeInfo) -> Batch:
        dataset = self._get_dataset(node.node_id)
        if dataset.digest != node.dataset_digest:
            raise DatasetChangedError(
                f"the data of node_id={node.node_id!r} differs from what step={step} used: it has "
                f"sample_count={dataset.sample_count} and digest={dataset.digest}; the ledger has "
                f"sample_count={node.sample_count} and digest={node.dataset_digest}"
            )
        indexes = get_sample_indexes(
            self.manifest.seed, node.index, dataset.sample_count, visit.sample_start, visit.sample_count
        )
        return dataset.read_batch(indexes)

    def _download_weights(self, version: int) -> Vector:
        data, expected_sha256 = self._client.download_weights(version), self._client.get_model(version).sha256
        if (sha256 := compute_sha256(data)) != expected_sha256:
            raise IntegrityError(
                f"the weights of model_version={version} have sha256={sha256}; expected {expected_sha256}"
            )
        return decode_weights(data)

    def _compute_gradient(self, weights: Vector, batch: Batch, dropout_seed: int) -> Vector:
        encoder_size = self._model.encoder_parameter_count
        encoder_pass = EncoderPass(self._model, weights[:encoder_size], batch, dropout_seed)
        cut_gradient, gradient = run_trunk(
            self._model, weights, encoder_pass.activations, batch.tasks, batch.labels, dropout_seed
        )
        gradient[:encoder_size] += encoder_pass.run_backward(cut_gradient)
        return gradient

    def _open_dataset(self, node_id: str) -> Dataset:
        return open_node_dataset(self._configs[node_id])

    def _create_evaluator(self, skill: str) -> LossEvaluator:
        return LossEvaluator(self._model, decode_batch(self._client.download_probe(skill)))


def _validate_configs(configs: Sequence[AgentConfig], member: schemas.MemberInfo, model_digest: str) -> None:
    names = [config.name for config in configs]
    if not names or len(set(names)) < len(names) or not member.nodes.keys() >= set(names):
        raise InvalidInputError(
            f"the agent configurations have names={names}; expected one or more distinct nodes of "
            f"member_id={member.member_id!r}, which has {list(member.nodes)}"
        )
    for config in configs:
        if (digest := build_model(config.model).digest) != model_digest:
            raise InvalidInputError(
                f"the configuration of node_id={config.name!r} has model_digest={digest}; "
                f"the cooperative has {model_digest}"
            )
