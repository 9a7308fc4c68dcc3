"""Replays the optimizer over the whole export, and the recorded paths of chosen steps, in float64."""

import functools
import multiprocessing
import signal
from collections.abc import Callable, Collection, Iterable, Iterator, Sequence
from concurrent.futures import Executor, ProcessPoolExecutor
from itertools import islice
from typing import Any, cast

import numpy as np
from msgspec import Struct

from guildhall.accounting.control import events
from guildhall.accounting.entries import Reason, Status
from guildhall.accounting.export_format import Frame, StepFrame
from guildhall.accounting.profiles import Profile
from guildhall.accounting.records import CHECKPOINT_INTERVAL
from guildhall.config import Disclosure, SyntheticSource
from guildhall.data.batch import Batch, decode_batch
from guildhall.errors import InvalidInputError
from guildhall.formats.weights import decode_checkpoint, decode_weights
from guildhall.protection.noise_keys import derive_synthetic_key
from guildhall.system.limits import count_available_cores
from guildhall.system.runtime import configure_allocator
from guildhall.testing.checks.evidence import Evidence
from guildhall.testing.checks.ledger import ExportedLedger
from guildhall.testing.checks.profiles import replay_skill_totals
from guildhall.testing.checks.progress import HEALTHY_AFTER_SECONDS
from guildhall.testing.checks.reference_entries import (
    ChunkResult,
    LossBaseline,
    MapFunction,
    RecordedEntry,
    StepInputs,
    check_boundary_scores,
    recompute_entries,
    resolve_near_ties,
)
from guildhall.testing.checks.reference_noise import NoiseChecker
from guildhall.testing.checks.reference_own_labels import HeadBaseline
from guildhall.testing.checks.reference_projection import Projections, list_projected_skills, split_probe
from guildhall.testing.checks.reference_rounding import (
    Alternatives,
    find_changed_elements,
    subtract_alternatives,
)
from guildhall.testing.checks.reference_training import (
    OptimizerStep,
    Vector64,
    adapts_language_model,
    compute_moment_factors,
    create_second_moment,
)
from guildhall.testing.checks.validation import (
    has_rows_outside_the_pool,
    list_half_weights,
    list_sample_weights,
    read_drawn_samples,
    read_held_out_samples,
)
from guildhall.testing.workload.cooperative import create_members

MIN_ENTRIES_PER_PROCESS = 6
FLOAT32_UNIT_ROUNDOFF = 2.0**-24
UPDATE_RELATIVE_TOLERANCE = 1e-4
SUPPLEMENT_RELATIVE_TOLERANCE = 1e-6
SECOND_MOMENT_RELATIVE_TOLERANCE = 1e-4
LOSS_TOLERANCE = 1e-5


class RecomputationResult(Struct):
    steps: list[int] = []
    verdict_count: int = 0
    score_count: int = 0
    # The part of score_count that estimates a second-order expansion. max_score_error omits it.
    protected_score_count: int = 0
    max_score_error: float = 0.0
    # The distance between the replayed and the committed model, relative to the median applied update.
    max_relative_model_error: float = 0.0
    violations: list[str] = []


def choose_steps(evidence: Evidence, candidates: Sequence[int]) -> set[int]:
    """Choose recomputed_step_count steps with applied updates, and as many after a failover and in a fault.

    The HEALTHY_AFTER_SECONDS after a fault count as part of it.
    """
    ledger, count = evidence.ledger, evidence.workload.recomputed_step_count
    # The head hash is unknown while the steps run, so the system cannot predict the choice.
    generator = evidence.workload.create_generator("recomputation", ledger.hashes[-1])
    steps = [step for step in candidates if ledger.is_applied[step].any()]
    failovers = [step for step in steps if ledger.records[step].epoch != ledger.steps[step].epoch]
    fault_steps = [
        step
        for step in steps
        if any(
            fault.start_time <= evidence.commit_times[step] <= fault.end_time + HEALTHY_AFTER_SECONDS
            for fault in evidence.faults
        )
    ]
    groups = steps, failovers, fault_steps
    return {step for group in groups for step in generator.sample(group, min(count, len(group)))}


def recompute_steps(
    evidence: Evidence, frames: Iterable[Frame], steps: Collection[int]
) -> RecomputationResult:
    context = multiprocessing.get_context("forkserver")
    context.set_forkserver_preload([recompute_entries.__module__])
    with ProcessPoolExecutor(_count_processes(evidence.ledger), context, _initialize_process) as executor:
        recomputation = Recomputation(evidence, executor)
        recomputation.replay_frames(frames, steps)
    recomputation.result.violations += _check_noise(evidence)
    return recomputation.result


def _check_noise(evidence: Evidence) -> Iterator[str]:
    """Covers every step after the preloaded ones, also those that are not recomputed."""
    ledger = evidence.ledger
    checker = NoiseChecker(ledger.creation.manifest.model, _derive_noise_keys(evidence))
    for step in range(evidence.workload.preloaded_step_count, ledger.step_count):
        yield from checker.check_step(
            ledger.steps[step], ledger.entries[step], _list_projections(ledger, step)
        )


def _list_projections(ledger: ExportedLedger, step: int) -> Projections:
    """Only updates with noise are included."""
    rows = ledger.entries[step][ledger.entries[step]["has_noise"] > 0]
    return {
        index: frozenset(list_projected_skills(profile.rules))
        for index, version in rows[["member_index", "profile_version"]].tolist()
        if (profile := ledger.profiles[ledger.member_ids[index]].get(version))
    }


def _derive_noise_keys(evidence: Evidence) -> dict[int, bytes]:
    keys = {
        (member.member_id, node_id): derive_synthetic_key(cast(SyntheticSource, source))
        for member in create_members(evidence.workload)
        if member.disclosure == Disclosure.PROTECTED
        for node_id, source in member.get_node_sources().items()
    }
    return {index: keys[node] for index, node in enumerate(evidence.ledger.nodes) if node in keys}


class Recomputation:
    def __init__(self, evidence: Evidence, executor: Executor) -> None:
        self.result = RecomputationResult()
        self._ledger = evidence.ledger
        self._executor = executor
        self._create_baseline = functools.partial(
            LossBaseline, self._ledger.creation.manifest.model, map_chunks=executor.map
        )
        self._evidence = evidence

    def replay_frames(self, frames: Iterable[Frame], steps: Collection[int]) -> None:
        """Derive each stored optimizer state from the previous one and the models, and recompute steps."""
        # Preloaded history stores its models only from its last checkpoint on.
        preloaded_count = self._evidence.workload.preloaded_step_count
        first_version = preloaded_count - preloaded_count % CHECKPOINT_INTERVAL
        step_frames = islice((frame for frame in frames if isinstance(frame, StepFrame)), first_version, None)
        weights, second_moment = self._load_first_state(next(step_frames), first_version)
        for step, frame in enumerate(step_frames, first_version):
            next_weights = _load_weights(frame)
            if step in steps and has_rows_outside_the_pool(self._ledger, self._ledger.steps[step]):
                self.result.violations.append(f"{step=} has drawn_rows outside its validation_set")
            elif step in steps:
                self._recompute_step(
                    create_step_inputs(self._evidence, step, weights, second_moment, self._executor.map),
                    next_weights,
                )
            second_moment = self._advance_second_moment(step, second_moment, next_weights - weights)
            second_moment, weights = self._compare_checkpoint(frame, step + 1, second_moment), next_weights

    def _load_first_state(self, frame: StepFrame, version: int) -> tuple[Vector64, Vector64]:
        weights = _load_weights(frame)
        if version and frame.checkpoint:
            return weights, decode_checkpoint(frame.checkpoint).second_moment.astype(np.float64)
        return weights, self._compare_checkpoint(frame, version, self._create_second_moment(weights))

    def _create_second_moment(self, weights: Vector64) -> Vector64:
        batch = read_held_out_samples(self._ledger, model_version=0)
        manifest = self._ledger.creation.manifest
        head_shapes = manifest.parameter_shapes if manifest.model.has_task_heads else None
        second_moment = create_second_moment(self._create_baseline(weights, batch).gradient, head_shapes)
        return second_moment / 32 if adapts_language_model(manifest.model) else second_moment

    def _advance_second_moment(self, step: int, second_moment: Vector64, change: Vector64) -> Vector64:
        ledger, record, policy = self._ledger, self._ledger.steps[step], self._ledger.policies[step]
        factors = compute_moment_factors(
            ledger.creation.manifest.model, record, ledger.entries[step], _list_projections(ledger, step)
        )
        optimizer = OptimizerStep(policy, record.learning_rate, second_moment)
        return optimizer.advance_second_moment(change, *factors)

    def _compare_checkpoint(self, frame: StepFrame, version: int, expected: Vector64) -> Vector64:
        """Return the stored second moment if there is one, so that rounding errors do not accumulate."""
        if frame.checkpoint is None:
            return expected
        stored = decode_checkpoint(frame.checkpoint).second_moment.astype(np.float64)
        if not np.allclose(stored, expected, rtol=SECOND_MOMENT_RELATIVE_TOLERANCE, atol=1e-30):
            self.result.violations.append(
                f"the optimizer state of {version=} does not follow from the history"
            )
        return stored

    def _recompute_step(self, inputs: StepInputs, next_weights: Vector64) -> None:
        step, result = inputs.record.step, self.result
        # Scores cost the most, so each process receives an equal number of applied entries.
        entries = sorted(list_recorded_entries(self._evidence, step), key=lambda entry: entry.row["status"])
        chunk_results = replay_entries(
            inputs, entries, next_weights, self._executor.map, _count_processes(self._ledger)
        )
        result.steps.append(step)
        result.verdict_count += len(entries)
        for chunk in chunk_results:
            result.violations += chunk.violations
            result.score_count += len(chunk.score_errors) + chunk.protected_score_count
            result.protected_score_count += chunk.protected_score_count
            result.max_score_error = max([result.max_score_error, *chunk.score_errors])
        self._compare_model(inputs, chunk_results, next_weights)
        self._compare_held_out_loss(step, inputs.weights)

    def _compare_held_out_loss(self, version: int, weights: Vector64) -> None:
        actual = self._ledger.records[version].validation_loss
        if actual is None:
            return
        expected = self._create_baseline(weights, read_held_out_samples(self._ledger, version)).loss
        if not abs(actual - expected) <= LOSS_TOLERANCE:
            self.result.violations.append(
                f"{version=} has validation_loss={actual}; float64 gives {expected}"
            )

    def _compare_model(
        self, inputs: StepInputs, chunks: Sequence[ChunkResult], next_weights: Vector64
    ) -> None:
        norms = [norm for chunk in chunks for norm in chunk.applied_norms]
        residual, tolerance = compute_residual(inputs, chunks, next_weights)
        error = np.linalg.norm(residual)
        relative_error = float(error / np.median(norms))
        self.result.max_relative_model_error = max(self.result.max_relative_model_error, relative_error)
        if not error <= tolerance:
            self.result.violations.append(
                f"the replay of step={inputs.record.step} is at distance={error:.3g} from its model; "
                f"tolerance={tolerance:.3g}"
            )


def replay_entries(
    inputs: StepInputs,
    entries: Sequence[RecordedEntry],
    next_weights: Vector64,
    map_chunks: Callable[..., Iterable[Any]] = map,
    chunk_count: int = 1,
) -> list[ChunkResult]:
    """Replay a step that fails a check once more, with each near-tie decided as in the record."""

    def recompute_chunks(entries: Sequence[RecordedEntry]) -> list[ChunkResult]:
        chunks = (entries[index::chunk_count] for index in range(chunk_count))
        results: list[ChunkResult] = list(map_chunks(functools.partial(recompute_entries, inputs), chunks))
        is_changed = find_changed_elements(*_subtract_updates(inputs, results, next_weights))
        boundary_entries = [entry for result in results for entry in result.boundary_entries]
        results[0].violations += check_boundary_scores(inputs, boundary_entries, is_changed)
        return results

    results = recompute_chunks(entries)
    residual, tolerance = compute_residual(inputs, results, next_weights)
    if np.linalg.norm(residual) <= tolerance and not any(result.violations for result in results):
        return results
    entries = list(map_chunks(functools.partial(resolve_near_ties, inputs, residual), entries))
    return recompute_chunks(entries) if any(entry.update is not None for entry in entries) else results


def compute_residual(
    inputs: StepInputs, chunks: Sequence[ChunkResult], next_weights: Vector64
) -> tuple[Vector64, float]:
    """Return next_weights minus the replayed model, and the tolerance of its norm.

    The tolerance covers rounding each stored weight once, and the updates' float32 errors.
    """
    norms = [norm for chunk in chunks for norm in chunk.applied_norms]
    tolerance = FLOAT32_UNIT_ROUNDOFF * np.linalg.norm(next_weights)
    tolerance += UPDATE_RELATIVE_TOLERANCE * np.linalg.norm(norms)
    # The supplementary noise is computed in float32, and added to the updates in it.
    tolerance += SUPPLEMENT_RELATIVE_TOLERANCE * np.linalg.norm(inputs.supplementary_noise)
    return subtract_alternatives(*_subtract_updates(inputs, chunks, next_weights)), float(tolerance)


def _subtract_updates(
    inputs: StepInputs, chunks: Sequence[ChunkResult], next_weights: Vector64
) -> tuple[Vector64, list[Alternatives]]:
    change = sum((chunk.applied_sum for chunk in chunks), inputs.supplementary_noise)
    return next_weights - inputs.weights - change, [each for chunk in chunks for each in chunk.alternatives]


def create_step_inputs(
    evidence: Evidence,
    step: int,
    weights: Vector64,
    second_moment: Vector64,
    map_chunks: MapFunction = map,
) -> StepInputs:
    """weights and second_moment are those of the parent of step."""
    ledger = evidence.ledger
    manifest, record = ledger.creation.manifest, ledger.steps[step]
    optimizer = OptimizerStep(ledger.policies[step], record.learning_rate, second_moment)
    subset = record.scoring_subset
    create_baseline = functools.partial(LossBaseline, manifest.model, weights, map_chunks=map_chunks)
    validation_set = read_drawn_samples(ledger, record)
    task_weights = ledger.policies[step].task_weights
    factors = np.array(
        [task_weights.get(manifest.model.tasks[task].name, 1) for task in validation_set.tasks]
    )
    sample_weights = factors * list_sample_weights(record, len(validation_set))
    half_weights = factors * list_half_weights(record, len(validation_set))
    skills = (skill for _, skill in ledger.select_changes(events.SkillRegistered))
    probes = {skill.name: decode_batch(ledger.assets[skill.probe]) for skill in skills}
    edits = (edit for _, edit in ledger.select_changes(events.ProfileEdited))
    for skill in {skill for edit in edits for skill in list_projected_skills(edit.rules)}:
        probes |= split_probe(skill, probes[skill])

    def create_probe_baseline(probe: Batch) -> LossBaseline | HeadBaseline:
        return HeadBaseline(manifest.model, weights, probe) if probe.tasks[0] < 0 else create_baseline(probe)

    return StepInputs(
        manifest=manifest,
        policy=ledger.policies[step],
        record=record,
        weights=weights,
        second_moment=second_moment,
        validation=create_baseline(validation_set, sample_weights.tolist()),
        half_difference=create_baseline(validation_set, half_weights.tolist()),
        scoring_subset=(
            create_baseline(validation_set[np.array(subset.indexes)], subset.sample_weights)
            if subset
            else None
        ),
        probes={name: create_probe_baseline(probe) for name, probe in probes.items()},
        supplementary_noise=optimizer.compute_supplement(
            manifest.model,
            record,
            ledger.entries[step],
            _derive_noise_keys(evidence),
            _list_projections(ledger, step),
        ),
    )


def list_recorded_entries(evidence: Evidence, step: int) -> list[RecordedEntry]:
    """Return the entries whose visit completed: applied, vetoed, or with every sample excluded."""
    ledger, rows = evidence.ledger, evidence.ledger.entries[step]
    members = {member.member_id: member for member in create_members(evidence.workload)}
    applied_indexes = rows["member_index"][rows["status"] == Status.APPLIED]
    values = np.frombuffer(ledger.steps[step].half_differences, "<f4").tolist()
    half_differences = dict(zip(applied_indexes, values, strict=False))
    entries = []
    is_complete = (rows["status"] != Status.SKIPPED) | (rows["reason"] == Reason.ALL_EXCLUDED)
    for row in rows[(rows["sample_count"] > 0) & is_complete]:
        member_id, node_id = ledger.nodes[row["node_index"]]
        rules = ledger.profiles[member_id].get(row["profile_version"], Profile()).rules
        source = cast(SyntheticSource, members[member_id].get_node_sources()[node_id])
        visit_rules = ledger.profiles[member_id].get(row["exclusion_version"], Profile()).rules
        totals = next(islice(replay_skill_totals(ledger, member_id), step, None))
        description = ledger.describe_entry(step, row["member_index"])
        difference = half_differences.get(row["member_index"], np.nan)
        entries.append(
            RecordedEntry(description, row, rules, source, visit_rules, totals, half_difference=difference)
        )
    return entries


def _initialize_process() -> None:
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    configure_allocator()


def _count_processes(ledger: ExportedLedger) -> int:
    return min(max(1, len(ledger.member_ids) // MIN_ENTRIES_PER_PROCESS), count_available_cores())


def _load_weights(frame: StepFrame) -> Vector64:
    if frame.weights is None:
        raise InvalidInputError("the export lacks a model version; a benchmark must retain all versions")
    return decode_weights(frame.weights).astype(np.float64)
