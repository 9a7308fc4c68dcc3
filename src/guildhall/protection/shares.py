"""What a node and a worker must both know about a protected visit. See codecs.shares for its arithmetic."""

from guildhall.accounting.manifest import ModelSpec
from guildhall.accounting.steps.noise_floor import (
    compute_deviation,
    compute_noise_terms,
    get_min_sample_count,
)
from guildhall.codecs.shares import choose_share_format
from guildhall.wire.custodian_messages import ShareContext

# A node needs this many rows for each sample of a visit. See describe_row_shortage.
MIN_ROWS_PER_SAMPLE = 2

# Up to four probes each have a few standard deviations of the noise along their gradients.
MAX_CANCELLED_DEVIATION_COUNT = 8


def create_share_context(
    spec: ModelSpec,
    learning_rate: float,
    batch_size: int,
    *,
    member_index: int,
    row_count: int,
    discount: int,
    min_member_count: int,
    projection_key: bytes = b"",
    trains_encoder: bool = True,
) -> ShareContext:
    terms = compute_noise_terms(spec, row_count, discount)
    share_format = choose_share_format(learning_rate, batch_size, row_count, discount)
    return ShareContext(
        member_index,
        terms.weight,
        terms.floor,
        compute_deviation(learning_rate, batch_size) / share_format.step_unit,
        share_format.unit_multiple,
        share_format.noise_deviation,
        min_member_count,
        projection_key,
        discount,
        trains_encoder,
    )


def compute_cancellation_norm(context: ShareContext) -> float:
    """Return, in units, a bound on the part of a projected update that cancels its noise along the probes.

    It does not grow with the model, so it exceeds the norm limit only if the model has few parameters.
    """
    return MAX_CANCELLED_DEVIATION_COUNT * context.noise_deviation if context.projection_key else 0.0


def describe_row_shortage(spec: ModelSpec, row_count: int, sample_count: int = 0) -> str | None:
    """Return why a node with row_count rows must not send shares of a visit of sample_count, or None.

    The dot products of many visits add up to the mean gradient of the node's rows, so those must be numerous.
    And at least half of a retry's samples must be new, so that its sum does not repeat the first attempt's.
    """
    min_count = max(get_min_sample_count(spec), MIN_ROWS_PER_SAMPLE * sample_count)
    if row_count >= min_count:
        return None
    return f"protected contributions need {min_count:,} rows to hide their words; this node has {row_count:,}"
