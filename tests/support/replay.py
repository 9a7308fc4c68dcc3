"""A cluster's committed history, read through its API and checked against tests.support.centralized."""

import functools

import numpy as np

from guildhall.accounting.export_format import read_export
from guildhall.config import AgentConfig, load_config
from guildhall.data.batch import Batch, decode_batch
from guildhall.data.sources import open_dataset
from guildhall.data.tokenizer import pin_revision
from guildhall.formats.entries import decode_entries
from guildhall.formats.weights import decode_weights
from guildhall.learning.planner import derive_permutation_seed, get_sample_indexes
from guildhall.learning.validation_pool import select_samples
from guildhall.models.factory import build_model
from guildhall.protection.noise_keys import read_noise_key
from guildhall.testing.checks.ledger import ExportedLedger
from guildhall.testing.checks.reference_curvature import ProtectedScoring
from guildhall.testing.checks.reference_noise import NoiseChecker
from guildhall.testing.checks.reference_rounding import (
    convert_rounded_gradient,
    round_share,
    subtract_alternatives,
)
from guildhall.testing.checks.reference_schedule import replay_schedule
from guildhall.testing.checks.reference_training import (
    adapts_language_model,
    compute_moment_factors,
    compute_score,
    compute_share_unit,
    count_floor_samples,
)
from tests.support.centralized import (
    CentralizedBaseline,
    CentralizedModel,
    CentralizedOptimizer,
    measure_rule_excess,
)

# Rounding weights near 1 to float32 alone gives a relative error of up to 1e-4 in a step of 1e-3.
STEP_TOLERANCE = 1e-3
SCORE_TOLERANCE = 2e-7


class RecordedRun:
    """steps[t] turned weights[t] into weights[t + 1]. The cluster may stop after construction."""

    def __init__(self, cluster, spec):
        self.spec = spec
        # Filled by verify_steps. Each is a protected entry's score, that of an unprotected one with the same
        # update, the exact decrease of the loss, and its first-order term.
        self.protected_scores = []
        self.reference = CentralizedModel(build_model(spec.model))
        with cluster.create_client("auditor") as client:
            version = client.get_status().model_version
            self.steps = [client.get_step(step) for step in range(version)]
            self.weights = [
                np.float64(decode_weights(client.download_weights(v))) for v in range(version + 1)
            ]
            self.validation_set = decode_batch(client.download_validation_set())
            self.held_out_set = decode_batch(client.download_held_out_set())
            self._probes = {
                skill.name: decode_batch(client.download_probe(skill.name)) for skill in spec.skills
            }
            profile_keys = {(entry.member_id, entry.profile_version) for entry in self.list_entries()}
            client.download_export(export_path := cluster.directory / "replay-export", weights_from=None)
            ledger = ExportedLedger(read_export(export_path))
            self._records, self._node_ids = ledger.records, [node_id for _, node_id in ledger.nodes]
            self._rules = {key: client.get_profile(*key).rules for key in profile_keys}
        self._datasets = {
            node_id: open_dataset(source, pin_revision(spec.model), cluster.directory / "replay-cache")
            for member in spec.members
            for node_id, source in member.get_node_sources().items()
        }
        self._noise_keys = {
            node_id: read_noise_key(load_config(cluster.get_config_path(node_id), AgentConfig))
            for member in spec.members
            if member.disclosure in ("protected", "operator")
            for node_id in member.get_node_sources()
        }

    def list_entries(self, member_id=None):
        return [
            entry for step in self.steps for entry in step.entries if member_id in (None, entry.member_id)
        ]

    def read_samples(self, entries):
        """Return the samples on the recorded paths of entries as one batch."""
        batches = []
        for entry, visit in ((each, visit) for each in entries for visit in each.path):
            dataset = self._datasets[visit.node_id]
            seed = derive_permutation_seed(self.spec.seed, self.steps[entry.step].epoch)
            indexes = get_sample_indexes(
                seed, visit.node_index, dataset.sample_count, visit.sample_start, visit.sample_count
            )
            batches.append(vars(dataset.read_batch(indexes)).values())
        return Batch(*map(np.concatenate, zip(*batches, strict=True)))

    def create_optimizer(self):
        gradient = self.reference.sum_gradients(self.weights[0], self.held_out_set)
        head_shapes = (
            build_model(self.spec.model).parameter_shapes if self.spec.model.has_task_heads else None
        )
        optimizer = CentralizedOptimizer(self.spec.policy, gradient / len(self.held_out_set), head_shapes)
        optimizer.second_moment /= 32 if adapts_language_model(self.spec.model) else 1
        return optimizer

    def verify_steps(self, selected_steps=None):
        """Recompute the updates serially, and assert every path, verdict, score and model version."""
        assert list(replay_schedule(self._records)) == []
        noise_keys = {self._node_ids.index(name): key for name, key in self._noise_keys.items()}
        noise_checker, model = NoiseChecker(self.spec.model, noise_keys), self.spec.model
        optimizer = self.create_optimizer()
        for step in self.steps:
            record = self._records[step.step + 1]
            rows = decode_entries(record.entries)
            assert list(noise_checker.check_step(record, rows)) == []
            change = expected_change = self.weights[step.step + 1] - self.weights[step.step]
            self._alternatives = []
            if selected_steps is None or step.step in selected_steps:
                expected_change = sum(self._verify_entry(step, entry, optimizer) for entry in step.entries)
                expected_change += optimizer.compute_supplement(model, record, rows, noise_keys)
            applied_entries = list_applied_entries(step)
            if not applied_entries:
                assert not change.any()
                continue
            error = np.linalg.norm(subtract_alternatives(change - expected_change, self._alternatives))
            assert error < STEP_TOLERANCE * np.linalg.norm(expected_change), f"step={step.step}"
            optimizer.record_step(step.step, change, *compute_moment_factors(model, record, rows))

    def _create_score_baselines(self, step):
        """Every step must have drawn the whole pool. A sampled score uses the step's recorded subset."""
        reference, weights, record = self.reference, self.weights[step], self._records[step + 1]
        samples = select_samples(self.validation_set, record.validation_draw)
        assert len(samples) == len(self.validation_set)
        subset = None
        if rows := record.scoring_subset:
            subset = CentralizedBaseline(
                reference, weights, samples[np.array(rows.indexes)], rows.sample_weights
            )
        return CentralizedBaseline(reference, weights, samples), subset

    def _verify_entry(self, step, entry, optimizer):
        """Return the entry's contribution to the next model version."""
        if not entry.path or entry.status == "skipped":
            assert entry.status != "applied" and entry.score == 0, entry
            return 0
        reference, weights, batch = self.reference, self.weights[step.step], self.read_samples([entry])
        assert entry.path[0].model_version == step.step, entry
        record = self._records[step.step + 1]
        row = decode_entries(record.entries)[step.entries.index(entry)]
        floor_count = count_floor_samples(self.spec.model, record, row)
        update, alternatives = convert_rounded_gradient(
            *reference.repeat_visit(weights, batch, self.spec.seed, step.step, row),
            lambda gradient: (
                (1 - entry.discount / 1000)
                * optimizer.compute_update(step.step, gradient, len(batch), step.batch_size, floor_count)
            ),
        )
        if noise_key := self._noise_keys.get(entry.path[0].node_id):
            noise = optimizer.compute_noise(record, row, noise_key)
            assert noise.any(), entry
            if row["is_protected"]:
                update, alternatives = round_share(update, noise, compute_share_unit(record, row))
            else:
                update += noise
        rules = self._rules[entry.member_id, entry.profile_version]
        measure = functools.partial(
            measure_rule_excess, reference, weights, update, self._probes, alternatives
        )
        if entry.status == "vetoed":
            assert measure(rules[entry.rule_index], is_applied=False) >= 0, entry
            assert entry.score == 0, entry
            return 0
        assert all(measure(rule, is_applied=True) <= 0 for rule in rules), entry
        self._alternatives.append(alternatives)
        baselines = self._create_score_baselines(step.step)
        expected_score = compute_score(update, *baselines)
        assert entry.status == "applied", entry
        if entry.path[0].is_protected:
            samples = select_samples(self.validation_set, self._records[step.step + 1].validation_draw)
            factors = np.full(len(samples), 1 / len(samples))
            loss_gradient = reference.compute_gradient(weights, samples, factors)
            scoring = ProtectedScoring(reference, step.step, weights, samples, factors, loss_gradient)
            assert (
                scoring.find_other_score(update, entry.score * 1e-9, SCORE_TOLERANCE, alternatives) is None
            ), entry
            exact_score = CentralizedBaseline(reference, weights, samples).measure_gain(update)
            self.protected_scores.append(
                (entry.score * 1e-9, expected_score, exact_score, -loss_gradient @ update)
            )
            return update
        if abs(error := entry.score * 1e-9 - expected_score) > SCORE_TOLERANCE:
            error = alternatives.reduce_gain_error(error, update, *baselines)
        assert abs(error) <= SCORE_TOLERANCE, entry
        return update


def list_applied_entries(step):
    return [entry for entry in step.entries if entry.status == "applied"]
