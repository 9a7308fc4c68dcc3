"""One estimate of a share's norm is imprecise, but their mean over a member's visits is not. No I/O."""

from guildhall.protection.projections import NORM_TOLERANCE_FACTOR

# The tolerance of a member whose root mean square estimate exceeds this multiple of the limit.
STRICT_TOLERANCE_FACTOR = 1.25
# The mean covers about this many shares. The random rows, and so the errors, can last for 16 steps.
HORIZON_SHARE_COUNT = 128


class NormHistory:
    def __init__(self) -> None:
        # By member index, relative to the squared limit.
        self._mean_squares: dict[int, float] = {}

    def get_tolerance_factor(self, member_index: int) -> float:
        is_excessive = self._mean_squares.get(member_index, 1) > STRICT_TOLERANCE_FACTOR**2
        return STRICT_TOLERANCE_FACTOR if is_excessive else NORM_TOLERANCE_FACTOR

    def add_share(self, member_index: int, norm_ratio: float | None) -> None:
        """norm_ratio is a result of estimate_norm_ratio, or None if the share was refused."""
        ratio = NORM_TOLERANCE_FACTOR if norm_ratio is None else norm_ratio
        mean_square = self._mean_squares.get(member_index, 1)
        self._mean_squares[member_index] = mean_square + (ratio**2 - mean_square) / HORIZON_SHARE_COUNT
