"""The exchange in which the workers of a step bring the noise of its sum up to the floor.

In each round, every worker reports its noisy updates to the first. That one either names members to skip,
after which all report again, or ends the exchange: it adds the protected sum and the supplementary noise to
its total. Only a node's own min_member_count, or a failure of the custodian, causes a second round.
"""

from collections.abc import Sequence
from typing import cast

import numpy as np

from guildhall.accounting.entries import Reason
from guildhall.accounting.fingerprints import Fingerprinter
from guildhall.accounting.noise_floor import (
    compute_deviation,
    compute_supplement_weights,
    count_admitted_members,
)
from guildhall.accounting.records import SupplementaryNoise
from guildhall.dataplane.peers import PeerNetwork
from guildhall.formats.weights import Vector
from guildhall.formats.wire.peer_messages import NoiseReport, NoisyUpdate, ReleaseOutcome, Topic
from guildhall.formats.wire.step_messages import StartStep
from guildhall.protection.collection import ShareCollector
from guildhall.protection.noise import SUPPLEMENT_INDEX, combine_seeds, expand_noise


class NoiseExchange:
    """worker_names are those of the epoch, in the same order on every worker.

    shares is set if the plan has a session key.
    """

    def __init__(
        self,
        plan: StartStep,
        peers: PeerNetwork,
        worker_names: Sequence[str],
        fingerprinter: Fingerprinter,
        shares: ShareCollector | None,
    ) -> None:
        # Empty except on the first worker.
        self.supplements: list[SupplementaryNoise] = []
        self._plan = plan
        self._peers = peers
        self._worker_names = worker_names
        self._fingerprinter = fingerprinter
        self._shares = shares
        self._round_index = 0

    async def run_round(self, updates: Sequence[NoisyUpdate], total: Vector) -> dict[int, Reason]:
        """Return the members of all workers to skip. Call this again without them, until there are none."""
        peers, first_name, key = self._peers, self._worker_names[0], self._plan.key
        self._round_index += 1
        topic = Topic(key.epoch, key.step, f"noise report {self._round_index}")
        outcome_topic = topic._replace(name=f"release outcome {self._round_index}")
        share_sum = self._shares.get_share_sum() if self._shares else None
        peers.send_message([first_name], NoiseReport(topic, tuple(updates), share_sum))
        if peers.name == first_name:
            reports = [
                cast(NoiseReport, await peers.receive_message(name, topic)) for name in self._worker_names
            ]
            skip_reasons = await self._complete_sum(reports, total)
            peers.send_message(self._worker_names, ReleaseOutcome(outcome_topic, skip_reasons))
        return cast(ReleaseOutcome, await peers.receive_message(first_name, outcome_topic)).skip_reasons

    async def _complete_sum(self, reports: Sequence[NoiseReport], total: Vector) -> dict[int, Reason]:
        updates = [update for report in reports for update in report.updates]
        protected = [update for update in updates if update.noise_seed is None]
        others = [update for update in updates if update.noise_seed is not None]
        if indexes := _list_unadmitted(protected, 0) or _list_unadmitted(others, len(protected)):
            return dict.fromkeys(indexes, Reason.SMALL_GROUP)
        weights = compute_supplement_weights(
            [update.terms for update in protected], [update.terms for update in others]
        )
        seeds = {update.member_index: update.noise_seed or b"" for update in others}
        if protected:
            indexes = [update.member_index for update in protected]
            share_sums = [report.share_sum for report in reports if report.share_sum]
            noise = await cast(ShareCollector, self._shares).add_released_sum(
                indexes, share_sums, combine_seeds("salt", seeds), weights.custodian, total
            )
            if noise is None:
                return dict.fromkeys(indexes, Reason.NO_CUSTODIAN)
            if noise.weight:
                self.supplements.append(noise)
        if weights.service:
            self._add_service_noise(combine_seeds("service", seeds), weights.service, total)
        return {}

    def _add_service_noise(self, seed: bytes, weight: int, total: Vector) -> None:
        deviation = compute_deviation(self._plan.learning_rate, self._plan.batch_size, weight)
        noise = expand_noise(seed, self._plan.key, SUPPLEMENT_INDEX, len(total), deviation)
        np.add(total, noise, out=total)
        fingerprint = tuple(self._fingerprinter.compute_fingerprint(noise).tolist())
        self.supplements.append(SupplementaryNoise("service", weight, fingerprint))


def _list_unadmitted(updates: Sequence[NoisyUpdate], other_member_count: int) -> list[int]:
    member_count = count_admitted_members([each.min_member_count for each in updates], other_member_count)
    return [each.member_index for each in updates if each.min_member_count > member_count]
