"""Downloads the committed state from which a member recomputes its update in a step."""

from collections import deque
from collections.abc import Iterable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import dataclass

from guildhall.accounting.records import compute_sha256
from guildhall.client import Client
from guildhall.codecs.int32_shares import compute_int32_unit
from guildhall.errors import IntegrityError, UnsupportedFormatError
from guildhall.formats.entries import Codec
from guildhall.formats.weights import Vector, decode_checkpoint, decode_weights
from guildhall.schemas import Entry, Step, StepInputs

# Each prefetched step holds up to three vectors of the model's size.
PREFETCH_STEP_COUNT = 4


@dataclass(frozen=True, kw_only=True, eq=False)
class StepState:
    step: Step
    inputs: StepInputs
    parent_weights: Vector
    # The model at which the gradient was computed.
    traversed_version: int
    traversed_weights: Vector
    second_moment: Vector
    discount: int
    codec: Codec
    # The fixed-point unit of an update with 32-bit shares, or 0.
    unit: float = 0.0


def download_step_state(client: Client, entry: Entry) -> StepState:
    """entry must have a path. Raises ExpiredError if a model or optimizer state that it used has expired."""
    step = client.get_step(entry.step)
    traversed_version = entry.path[0].model_version
    weights = {version: _download_weights(client, version) for version in {entry.step, traversed_version}}
    codec = _get_codec(entry)
    has_int32_shares = entry.path[0].is_protected and codec == Codec.FLOAT32
    return StepState(
        parent_weights=weights[entry.step],
        traversed_version=traversed_version,
        traversed_weights=weights[traversed_version],
        second_moment=decode_checkpoint(client.download_optimizer_state(entry.step)).second_moment,
        step=step,
        discount=entry.discount,
        codec=codec,
        unit=compute_int32_unit(step.learning_rate, step.batch_size) if has_int32_shares else 0.0,
        inputs=client.get_step_inputs(entry.member_id, entry.step),
    )


def prefetch_step_states(
    client: Client, entries: Iterable[Entry]
) -> Iterator[tuple[Entry, Future[StepState]]]:
    """Yield each entry with its download, while the next PREFETCH_STEP_COUNT downloads proceed."""
    pending: deque[tuple[Entry, Future[StepState]]] = deque()
    with ThreadPoolExecutor(PREFETCH_STEP_COUNT) as executor:
        for entry in entries:
            pending.append((entry, executor.submit(download_step_state, client, entry)))
            if len(pending) > PREFETCH_STEP_COUNT:
                yield pending.popleft()
        yield from pending


def _get_codec(entry: Entry) -> Codec:
    if (name := entry.path[0].codec).upper() not in Codec.__members__:
        raise UnsupportedFormatError(
            f"the entry of step={entry.step} has codec={name!r}, which this release does not know; upgrade it"
        )
    return Codec[name.upper()]


def _download_weights(client: Client, version: int) -> Vector:
    data, expected_sha256 = client.download_weights(version), client.get_model(version).sha256
    if (sha256 := compute_sha256(data)) != expected_sha256:
        raise IntegrityError(
            f"the weights of model_version={version} have sha256={sha256}; expected {expected_sha256}"
        )
    return decode_weights(data)
