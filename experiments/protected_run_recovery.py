"""Decodes what the operator and the custodian received in a run of protected_capture.py.

Each view is decoded in every step, summed over each window of steps, and summed over the whole run. The
custodian is given the model. The decoder uses no language model, so the results are lower bounds.
"""

import itertools
import math
import multiprocessing
import pickle
from collections import Counter
from collections.abc import Iterable, Sequence
from pathlib import Path
from typing import NamedTuple

import msgspec
import numpy as np
import torch
import typer
from torch import Tensor
from torch.nn import functional

from experiments.protected_capture import ROWS_PER_MEMBER, TARGET_COUNT
from experiments.protected_recovery import format_recalls
from experiments.step_recovery import COMMON_TOKEN_COUNT, list_tokens
from guildhall.accounting.entries import FINGERPRINT_SIZE
from guildhall.accounting.manifest import ModelSpec
from guildhall.accounting.steps.fingerprints import Fingerprinter
from guildhall.custodian.jobs import expand_share
from guildhall.data.batch import decode_batch
from guildhall.formats.weights import Vector
from guildhall.models.factory import build_model
from guildhall.protection.projections import Floats, RandomRows
from guildhall.protection.sealing import ShareSeeds
from guildhall.system.runtime import configure_allocator
from guildhall.wire.custodian_messages import ShareContext
from guildhall.wire.step_messages import StepKey

LAYER_NAME = "encoder.blocks.0.feed_forward_output"
WINDOW_STEPS = 16
CONTEXT_COUNT = 16
MAX_TOKEN_COUNT = 150
SUM_VIEW = "operator: sum"

# The name of a view and the index of its target, which is 0 for SUM_VIEW.
ViewKey = tuple[str, int]


class Corpus:
    def __init__(self, directory: Path) -> None:
        self.model = build_model(msgspec.json.decode((directory / "model.json").read_bytes(), type=ModelSpec))
        rows = decode_batch((directory / "corpus.bin").read_bytes())
        private_count = 2 * TARGET_COUNT * ROWS_PER_MEMBER
        self.public = rows[private_count:]
        public_counts = Counter(list_tokens(self.public))
        self.common_tokens = set(dict(public_counts.most_common(COMMON_TOKEN_COUNT)))
        # The targets precede the absent members.
        self.rare_tokens = [
            set(list_tokens(rows[start : start + ROWS_PER_MEMBER])) - self.common_tokens
            for start in range(0, private_count, ROWS_PER_MEMBER)
        ]
        holder_counts = Counter(itertools.chain(public_counts, *self.rare_tokens))
        self.unique_tokens = [
            {token for token in tokens if holder_counts[token] == 1} for tokens in self.rare_tokens
        ]
        self.targets = rows[: private_count // 2]
        self.absent = rows[private_count // 2 : private_count]

    def select_target_rows(self, target_count: int) -> list[list[int]]:
        """Return target_count datasets of ROWS_PER_MEMBER that have the unique tokens of all targets.

        One target has only about 50 unique tokens, which are too few to measure a recall of a few percent.
        """
        tokens = list(set[int]().union(*self.unique_tokens[:TARGET_COUNT]))
        has_token = (np.isin(self.targets.tokens, tokens) & self.targets.create_mask()).any(1)
        rows = np.argsort(~has_token, kind="stable")
        return [
            sorted(rows[rows // ROWS_PER_MEMBER % target_count == index][:ROWS_PER_MEMBER].tolist())
            for index in range(target_count)
        ]


class MatchingPursuit:
    """Rank-aware orthogonal matching pursuit. atoms has each token's mean input to one layer."""

    def __init__(self, atoms: Tensor) -> None:
        values, vectors = torch.linalg.eigh((atoms.T @ atoms / len(atoms)).double())
        self._whitener = (vectors / (values + 1e-4 * values.mean()).sqrt())[
            :, values > 1e-7 * values[-1]
        ].float()
        self._atoms = atoms @ self._whitener
        self._squared_norms = self._atoms.square().sum(1)

    def decode_rows(self, rows: Tensor) -> set[int]:
        """rows are leading rows of compute_row_basis for the gradient of that layer's weight."""
        # The update of memorized samples can round to zero.
        if not len(rows):
            return set()
        atoms, norms, residual = self._atoms, self._squared_norms, compute_row_basis(rows @ self._whitener)
        correlations, rank, tail = atoms @ residual.T, len(residual), math.log(len(atoms))
        basis = torch.zeros(0, atoms.shape[1])
        tokens = set()
        while len(basis) < MAX_TOKEN_COUNT:
            inverse = torch.linalg.pinv(residual @ residual.T, atol=1e-5, hermitian=True)
            scores = ((correlations @ inverse) * correlations).sum(1) / norms * (norms > 1e-2)
            if scores.max() < (rank + 2 * math.sqrt(rank * tail) + 1.3 * tail) / (
                atoms.shape[1] - len(basis)
            ):
                break
            tokens.add(token := int(scores.argmax()))
            direction = functional.normalize(atoms[token] - (basis @ atoms[token]) @ basis, dim=0)
            overlaps, amplitudes = atoms @ direction, residual @ direction
            basis = torch.cat([basis, direction[None]])
            residual = residual - amplitudes.outer(direction)
            correlations = correlations - overlaps.outer(amplitudes)
            norms = (norms - overlaps.square()).clamp(min=1e-6)
        return tokens


class Decoder:
    """Applies MatchingPursuit to LAYER_NAME."""

    def __init__(self, corpus: Corpus, weights: Vector, max_rank: int) -> None:
        self._model = model = corpus.model
        self._max_rank = max_rank
        generator, vocabulary = np.random.default_rng(0), np.arange(model.spec.vocabulary_size)
        inputs: list[Tensor] = []
        features = []
        layer = model.module.get_submodule(LAYER_NAME)
        with torch.no_grad(), layer.register_forward_pre_hook(lambda _, values: inputs.append(values[0])):
            for _ in range(CONTEXT_COUNT):
                contexts = corpus.public[generator.integers(len(corpus.public), size=len(vocabulary))]
                positions = vocabulary, generator.integers(contexts.lengths)
                contexts.tokens[positions] = vocabulary
                model.run_encoder(torch.tensor(weights), contexts)
                features.append(inputs.pop()[positions])
        self._pursuit = MatchingPursuit(torch.stack(features).mean(0))

    def decode_gradient(self, gradient: Floats) -> set[int]:
        parts = dict(
            zip(self._model.parameter_shapes, self._model.split_weights(torch.tensor(gradient)), strict=True)
        )
        return self._pursuit.decode_rows(compute_row_basis(parts[f"{LAYER_NAME}.weight"])[: self._max_rank])


def compute_row_basis(matrix: Tensor) -> Tensor:
    _, values, directions = torch.linalg.svd(matrix.double(), full_matrices=False)
    basis: Tensor = directions[values > 1e-6 * values[0]].float()
    return basis


class DecodedStep(NamedTuple):
    tokens: dict[ViewKey, set[int]]
    # By target index: the rare tokens of its visit, and of as many rows of the absent members.
    visits: dict[int, tuple[set[int], set[int]]]
    # By target index: the estimate that the operator receives.
    norms: dict[int, float]


class DecodedWindow(NamedTuple):
    steps: list[DecodedStep]
    # From the sums over those steps.
    tokens: dict[ViewKey, set[int]]


def read_views(directory: Path, indexes: Iterable[int]) -> dict[ViewKey, Floats]:
    """Return each view of a step as an estimate of the update: for products, the minimum-norm solution."""
    basis = dict(np.load(directory / "basis.npz"))
    directions, fingerprint_seed = basis["directions"], int(basis["fingerprint_seed"])
    length = directions.shape[1]
    is_in_row = np.arange(length) % FINGERPRINT_SIZE == np.c_[:FINGERPRINT_SIZE]
    rows = np.vstack(
        [Fingerprinter(fingerprint_seed, length).signs * is_in_row, directions], dtype=np.float64
    )
    gram_matrix = rows @ rows.T
    views = {(SUM_VIEW, 0): np.load(directory / "sum.npz")["units"]}
    step, epoch = map(int, directory.name.split("-"))
    for index in indexes:
        worker, custodian = (
            dict(np.load(directory / f"{role}-{index}.npz")) for role in ("worker", "custodian")
        )
        context = msgspec.msgpack.decode(custodian["context"].tobytes(), type=ShareContext)
        seeds = ShareSeeds(custodian["seed"].tobytes(), custodian["noise_seed"].tobytes())
        random_rows = RandomRows(custodian["random_seed"].tobytes(), length)
        mask = random_rows.allocate_vector()
        share = expand_share(StepKey(epoch, step), context, seeds, mask[:length])
        random_products = custodian["random_products"] + random_rows.multiply_vector(mask)
        # Together, the two parties have the update without its noise, but with its rounding error.
        units = worker["share"] + mask[:length]
        # A record that is paired with the wrong basis would decode to nothing, and so look private.
        expected_products = context.unit_multiple * rows @ (worker["share"] + share)
        np.testing.assert_allclose(worker["products"], expected_products, atol=1)
        np.testing.assert_allclose(random_products, random_rows.multiply_share(units), atol=0.1 * length**0.5)
        # The random rows are nearly orthogonal.
        blocks = (random_rows.block_factors.T * random_products) @ random_rows.block
        views["both shares", index] = units
        views["operator: share", index] = worker["share"]
        views["operator: products", index] = np.linalg.solve(gram_matrix, worker["products"]) @ rows
        views["custodian: mask", index] = mask[:length]
        views["custodian: products", index] = blocks.ravel()[:length]
    return {key: np.asarray(view, np.float64) for key, view in views.items()}


def decode_window(
    capture_directory: Path, directories: Sequence[Path], max_rank: int
) -> tuple[DecodedWindow, dict[ViewKey, Floats]]:
    """Also return each view's sum over the steps in directories."""
    configure_allocator()
    corpus = Corpus(capture_directory)
    decoder = Decoder(corpus, np.load(directories[len(directories) // 2] / "model.npz")["weights"], max_rank)
    generator = np.random.default_rng(list(directories[0].name.encode()))
    totals: dict[ViewKey, Floats] = {}
    steps = []
    for directory in directories:
        step = DecodedStep({}, {}, {})
        for index in range(TARGET_COUNT):
            if (path := directory / f"worker-{index}.npz").exists():
                worker = np.load(path)
                present = np.load(directory / f"visit-{index}.npz")["tokens"].tolist()
                absent = list_tokens(
                    corpus.absent[
                        generator.choice(len(corpus.absent), int(worker["row_count"]), replace=False)
                    ]
                )
                step.visits[index] = set(present) - corpus.common_tokens, set(absent) - corpus.common_tokens
                step.norms[index] = float(worker["norm"])
        scale = np.load(directory / "model.npz")["scale"]
        for key, view in read_views(directory, step.visits).items():
            step.tokens[key] = decoder.decode_gradient(view / scale)
            totals[key] = totals.get(key, 0) + view / scale
        steps.append(step)
    return DecodedWindow(
        steps, {key: decoder.decode_gradient(total) for key, total in totals.items()}
    ), totals


def decode_run(
    capture_directory: Path, max_rank: int, process_count: int
) -> tuple[list[DecodedWindow], dict[ViewKey, set[int]]]:
    """Return the windows, and the tokens from each view's sum over all of them."""
    directories = sorted(path.parent for path in capture_directory.glob("records/*/sum.npz"))
    arguments = [
        (capture_directory, directories[start : start + WINDOW_STEPS], max_rank)
        for start in range(0, len(directories), WINDOW_STEPS)
    ]
    with multiprocessing.get_context("spawn").Pool(process_count) as pool:
        results = pool.starmap(decode_window, arguments, chunksize=1)
    totals: dict[ViewKey, Floats] = {}
    for _, window_totals in results:
        for key, total in window_totals.items():
            totals[key] = totals.get(key, 0) + total
    weights = np.load(directories[len(directories) // 2] / "model.npz")["weights"]
    decoder = Decoder(Corpus(capture_directory), weights, max_rank)
    return [window for window, _ in results], {
        key: decoder.decode_gradient(total) for key, total in totals.items()
    }


def count_matches(decoded: set[int], expected_sets: Iterable[set[int]]) -> list[tuple[int, int]]:
    return [(len(decoded & expected), len(expected)) for expected in expected_sets]


def print_attribution(label: str, corpus: Corpus, lists: Sequence[set[int]]) -> None:
    """lists has the tokens that are attributed to each target. Only those unique to one target count."""
    counts = np.array(
        [[len(each & unique) for unique in corpus.unique_tokens[:TARGET_COUNT]] for each in lists]
    )
    permutations = np.array(list(itertools.permutations(range(TARGET_COUNT))))
    p_value = np.mean(counts[np.arange(TARGET_COUNT), permutations].sum(1) >= counts.trace())
    chance = counts.sum() / TARGET_COUNT
    print(f"{label} attributed={counts.trace()}/{counts.sum()} {chance=:.1f} {p_value=:.5f}")


def print_report(corpus: Corpus, windows: list[DecodedWindow], run_tokens: dict[ViewKey, set[int]]) -> None:
    steps = [step for window in windows for step in window.steps]
    print(f"released_step_count={len(steps)} visit_count={sum(len(step.visits) for step in steps)}")
    scopes = {
        "steps": [step.tokens for step in steps],
        "window sums": [window.tokens for window in windows],
        "run sum": [run_tokens],
    }
    scopes["all"] = list(itertools.chain(*scopes.values()))
    for view in dict.fromkeys(name for name, _ in run_tokens):
        keys = [(view, 0 if view == SUM_VIEW else index) for index in range(TARGET_COUNT)]
        # A window is one trial, because its steps share atoms and random rows.
        counts = [
            np.sum(
                [
                    count_matches(step.tokens[keys[index]], visit)
                    for step in window.steps
                    for index, visit in step.visits.items()
                ],
                0,
            )
            for window in windows
        ]
        print(f"{view}\n  tokens of one visit: {format_recalls(np.array(counts))}")
        for scope, results in scopes.items():
            lists = [{token for result in results for token in result.get(key, ())} for key in keys]
            for kind, tokens in ("rare", corpus.rare_tokens), ("unique", corpus.unique_tokens):
                matches = [
                    count_matches(each, tokens[index::TARGET_COUNT]) for index, each in enumerate(lists)
                ]
                print(f"  {scope}, {kind} tokens of a dataset: {format_recalls(np.array(matches))}")
            print_attribution(f"  {scope}: listed_count={np.mean(list(map(len, lists))):.0f}", corpus, lists)
    print_norm_attribution(corpus, steps)
    unique_tokens = set[int]().union(*corpus.unique_tokens[:TARGET_COUNT])
    for step_count in sorted({len(steps) // divisor for divisor in (16, 8, 4, 2, 1)}):
        decoded = {token for step in steps[:step_count] for token in step.tokens[SUM_VIEW, 0]}
        print(f"{SUM_VIEW}, {step_count=}: {len(decoded & unique_tokens)}/{len(unique_tokens)} unique tokens")


def print_norm_attribution(corpus: Corpus, steps: Sequence[DecodedStep]) -> None:
    """Combine two of the operator's views: attribute a sum's tokens to the target with the largest norm."""
    guesses: list[set[int]] = [set() for _ in range(TARGET_COUNT)]
    # By step: the number of the sum's tokens in the guessed target's visit, and in the mean target's.
    counts = []
    for step in steps:
        if step.norms:
            index, decoded = max(step.norms, key=step.norms.__getitem__), step.tokens[SUM_VIEW, 0]
            guesses[index] |= decoded
            match_counts = {key: len(decoded & present) for key, (present, _) in step.visits.items()}
            counts.append((match_counts[index], sum(match_counts.values()) / len(match_counts)))
    print_attribution("operator: sum and norms, unique tokens:", corpus, guesses)
    attributed, chance = np.sum(counts, 0)
    standard_error = np.diff(counts).std(ddof=1) * math.sqrt(len(counts))
    print(f"operator: sum and norms, rare tokens: {attributed=:.0f} {chance=:.0f} {standard_error=:.0f}")


def measure_run_recovery(capture_directory: Path, max_rank: int = 16, process_count: int = 4) -> None:
    """Print each view's recall of the targets' tokens, and as chance that of the absent members' tokens.

    A rare token is not among the most frequent public ones. A unique token occurs in only one member's rows.
    The decoded tokens are cached in capture_directory.
    """
    cache_file = capture_directory / f"decoded-{max_rank}.pickle"
    if not cache_file.exists():
        cache_file.write_bytes(pickle.dumps(decode_run(capture_directory, max_rank, process_count)))
    print_report(Corpus(capture_directory), *pickle.loads(cache_file.read_bytes()))


if __name__ == "__main__":
    typer.run(measure_run_recovery)
