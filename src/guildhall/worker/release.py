"""The first worker's request for a step's protected sum, and the validation of the custodian's answer."""

import logging
from collections.abc import Iterable, Sequence
from typing import cast

import numpy as np

from guildhall.accounting.entries import FINGERPRINT_SIZE, Reason
from guildhall.accounting.records import SupplementaryNoise
from guildhall.accounting.steps.member_counts import find_unmet_demands
from guildhall.accounting.steps.noise_floor import (
    compute_deviation,
    compute_supplement_weights,
    is_noise_fingerprint,
)
from guildhall.codecs.shares import compute_step_unit
from guildhall.errors import GuildhallError
from guildhall.formats.weights import Vector
from guildhall.learning.curvature import CURVATURE_DIRECTION_COUNT
from guildhall.protection.projections import Floats, ShareTotal, compute_exact_fingerprint
from guildhall.wire.custodian_messages import CUSTODIAN_IDLE_TIMEOUT_SECONDS, ReleasedSum, ReleaseSum
from guildhall.wire.peer_messages import NoisyUpdate
from guildhall.wire.step_messages import SessionKey
from guildhall.worker.custodian_links import CustodianLinks
from guildhall.worker.plan import StepPlan

# The fingerprint, the two gradients and the curvature directions of a score, the label product and the norm.
ROW_LENGTH = FINGERPRINT_SIZE + 2 + CURVATURE_DIRECTION_COUNT + 2
# The request fails after this long, a typical visit, and a slow core's time for the step's shares.
MIN_TIMEOUT_SECONDS = 2.0
SECONDS_PER_ELEMENT = 2e-8

logger = logging.getLogger(__name__)


class SumRelease:
    """Call order: request_sum, and then the others for the members that it does not skip."""

    def __init__(self, plan: StepPlan, parameter_count: int, custodians: CustodianLinks) -> None:
        self.is_requested = False
        self._plan = plan.message
        self._fingerprint_seed = plan.control.manifest.seed
        self._length = parameter_count
        self._custodians = custodians
        self._step_unit = compute_step_unit(plan.message.learning_rate, plan.batch_size)
        self._released = ReleasedSum({})
        # By member index.
        self._rows: dict[int, Floats] = {}

    async def request_sum(self, updates: Sequence[NoisyUpdate], salt: bytes) -> dict[int, Reason]:
        """Return the members that the sum omits. Those are all of updates if the custodian fails."""
        self.is_requested, plan = True, self._plan
        indexes = frozenset(update.member_index for update in updates)
        wait_seconds = CUSTODIAN_IDLE_TIMEOUT_SECONDS + plan.typical_visit_seconds
        timeout_seconds = MIN_TIMEOUT_SECONDS + plan.typical_visit_seconds
        # One more for the supplementary noise.
        timeout_seconds += SECONDS_PER_ELEMENT * self._length * (len(updates) + 1)
        try:
            self._released = released = await self._custodians.call_custodian(
                cast(SessionKey, plan.session_key),
                ReleaseSum(plan.key, indexes, salt, wait_seconds),
                ReleasedSum,
                lambda response: response.omissions.keys() <= indexes and self._is_valid(response, updates),
                timeout_seconds,
            )
        except GuildhallError as error:
            logger.warning("step=%d skips protected members: %s", plan.key.step, error)
            return dict.fromkeys(indexes, Reason.NO_CUSTODIAN)
        if failures := {index: name for index, name in released.omissions.items() if name != "SMALL_GROUP"}:
            logger.warning("the custodian omits these member indexes in step=%d: %s", plan.key.step, failures)
        rows = np.frombuffer(released.products).reshape(-1, ROW_LENGTH)
        self._rows = dict(zip(sorted(indexes - released.omissions.keys()), rows, strict=True))
        return {index: Reason[name] for index, name in released.omissions.items()}

    def add_sum(self, share_total: ShareTotal, weight: int, total: Vector) -> SupplementaryNoise:
        """Add the protected updates to total, with the custodian's supplementary noise of weight.

        share_total is the sum of all workers' shares.
        """
        units = np.add(share_total, np.frombuffer(self._released.data, np.int32), dtype=np.float64)
        total += units.astype(np.float32) * np.float32(self._step_unit)
        fingerprint = tuple(self._step_unit * value for value in self._released.supplement_fingerprint)
        return SupplementaryNoise("custodian", weight, fingerprint)

    def encode_products(self, member_indexes: Iterable[int]) -> bytes:
        return b"".join(self._rows[index].data for index in sorted(member_indexes))

    def _is_valid(self, released: ReleasedSum, updates: Sequence[NoisyUpdate]) -> bool:
        """The replicas would refuse a model with another fingerprint, and so stop every member."""
        included = [update for update in updates if update.member_index not in released.omissions]
        if len(released.products) != 8 * ROW_LENGTH * len(included):
            return False
        if not included:
            return True
        rows = np.frombuffer(released.products).reshape(-1, ROW_LENGTH)
        weight = compute_supplement_weights([update.terms for update in included]).custodian
        deviation = compute_deviation(self._plan.learning_rate, self._plan.batch_size, weight)
        return (
            released.data.nbytes == 4 * self._length
            and not find_unmet_demands({update.member_index: update.demand for update in included})
            and bool(np.isfinite(rows).all())
            and is_noise_fingerprint(
                released.supplement_fingerprint, deviation / self._step_unit, self._length
            )
            and np.array_equal(
                compute_exact_fingerprint(np.frombuffer(released.data, np.int32), self._fingerprint_seed),
                rows[:, :FINGERPRINT_SIZE].sum(0) + released.supplement_fingerprint,
            )
        )
