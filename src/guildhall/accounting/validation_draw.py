"""Which samples of the validation pool a step is scored on. Stored records depend on every detail."""

from msgspec import Struct


class ValidationDraw(Struct, frozen=True, array_like=True):
    """learning.validation_pool.expand_draw turns it into rows of the pool."""

    # 63 bits of the orchestrator's secret randomness, independent of all other steps.
    seed: int
    # A smaller pool is drawn whole.
    sample_count: int
