"""The exchange in which the workers of a step bring the noise of its sum up to the floor.

In each round, every worker reports its noisy updates to the first. That one either names members to skip,
after which all report again, or ends the exchange: it adds the protected sum and the supplementary noise to
its total. Only a refused share, a node's own min_member_count or a failure of the custodian causes a second
round. The custodian is asked only in the first.
"""

import asyncio
from collections.abc import Sequence
from typing import cast

import numpy as np

from guildhall.accounting.entries import Reason
from guildhall.accounting.records import SupplementaryNoise
from guildhall.accounting.steps.fingerprints import Fingerprinter
from guildhall.accounting.steps.member_counts import find_unmet_demands
from guildhall.accounting.steps.noise_floor import compute_deviation, compute_supplement_weights
from guildhall.dataplane.host import HostGroup
from guildhall.dataplane.peers import PeerNetwork
from guildhall.formats.weights import Vector
from guildhall.protection.noise import SUPPLEMENT_INDEX, combine_seeds, expand_noise
from guildhall.protection.projections import ShareTotal
from guildhall.wire.peer_messages import NoiseReport, NoisyUpdate, ReleaseOutcome, ShareSum, Topic
from guildhall.wire.step_messages import HostLayout, StartStep
from guildhall.worker.release import SumRelease
from guildhall.worker.shares import ShareCollector


class NoiseExchange:
    """hosts are the epoch's, and host is this worker's. shares is set if the plan has a session key."""

    def __init__(
        self,
        plan: StartStep,
        peers: PeerNetwork,
        hosts: Sequence[HostLayout],
        host: HostGroup,
        fingerprinter: Fingerprinter,
        shares: ShareCollector | None,
        release: SumRelease,
    ) -> None:
        # Empty except on the first worker.
        self.supplements: list[SupplementaryNoise] = []
        self._plan = plan
        self._peers = peers
        self._worker_names = [name for each in hosts for name in each.worker_names]
        self._coordinator_names = [each.worker_names[0] for each in hosts]
        self._host = host
        self._fingerprinter = fingerprinter
        self._shares = cast(ShareCollector, shares)
        self._release = release
        self._round_index = 0

    async def run_round(self, updates: Sequence[NoisyUpdate], total: Vector) -> dict[int, Reason]:
        """Return the members of all workers to skip. Call this again without them, until there are none."""
        peers, first_name = self._peers, self._worker_names[0]
        self._round_index += 1
        if self._shares:
            await self._shares.submit_shares()
        peers.send_message([first_name], NoiseReport(self._get_topic("noise report"), tuple(updates)))
        protected = _select_protected(updates)
        # The sums follow the reports, so that they are transferred during the request to the custodian.
        if self._shares:
            await self._shares.add_shares()
            await self._send_share_sum(self._shares.total if protected else None)
        if peers.name == first_name:
            await self._answer_reports(total)
        outcome = cast(ReleaseOutcome, await peers.receive_message(first_name, self._get_topic("outcome")))
        if protected:
            self._shares.custodian_products = outcome.products
        return outcome.skip_reasons

    async def _answer_reports(self, total: Vector) -> None:
        report_topic, topic = self._get_topic("noise report"), self._get_topic("outcome")
        reports = {
            name: cast(NoiseReport, await self._peers.receive_message(name, report_topic)).updates
            for name in self._worker_names
        }
        updates = [update for report in reports.values() for update in report]
        protected, others = _select_protected(updates), [each for each in updates if each.noise_seed]
        seeds = {update.member_index: cast(bytes, update.noise_seed) for update in others}
        skip_reasons: dict[int, Reason] = {}
        if protected and not self._release.is_requested:
            skip_reasons = await self._release.request_sum(protected, combine_seeds("salt", seeds))
        unadmitted = find_unmet_demands(
            {each.member_index: each.demand for each in others},
            [each.demand for each in protected if each.member_index not in skip_reasons],
        )
        if skip_reasons := skip_reasons | dict.fromkeys(sorted(unadmitted), Reason.SMALL_GROUP):
            self._peers.send_message(self._worker_names, ReleaseOutcome(topic, skip_reasons))
            return
        # The other workers continue while this one adds.
        for name, report in reports.items():
            products = self._release.encode_products(each.member_index for each in _select_protected(report))
            self._peers.send_message([name], ReleaseOutcome(topic, {}, products))
        weights = compute_supplement_weights(
            [update.terms for update in protected], [update.terms for update in others]
        )
        if protected:
            noise = self._release.add_sum(await self._add_share_sums(), weights.custodian, total)
            if noise.weight:
                self.supplements.append(noise)
        if weights.service:
            self._add_service_noise(combine_seeds("service", seeds), weights.service, total)

    async def _send_share_sum(self, own_total: ShareTotal | None) -> None:
        """A host's coordinator adds its workers' sums in shared memory, and sends one to the first worker."""
        host, topic = self._host, self._get_topic("worker's shares")
        host.send_to_coordinator(topic.step, topic.name, own_total)
        if not host.is_coordinator:
            return
        total = np.zeros_like(self._shares.total)

        async def add_worker_total(name: str) -> None:
            shared = await host.receive_value(topic.step, topic.name, name)
            if shared.value is not None:
                np.add(total, shared.value, out=total)
                shared.verify()

        # In the order of arrival, only one addition follows the slowest worker.
        await asyncio.gather(*map(add_worker_total, host.worker_names))
        self._peers.send_message(self._worker_names[:1], ShareSum(self._get_topic("share sum"), total.data))

    async def _add_share_sums(self) -> ShareTotal:
        total = np.zeros_like(self._shares.total)
        for name in self._coordinator_names:
            share_sum = cast(ShareSum, await self._peers.receive_message(name, self._get_topic("share sum")))
            total += np.frombuffer(share_sum.data, np.int32)
        return total

    def _add_service_noise(self, seed: bytes, weight: int, total: Vector) -> None:
        deviation = compute_deviation(self._plan.learning_rate, self._plan.batch_size, weight)
        noise = expand_noise(seed, self._plan.key, SUPPLEMENT_INDEX, len(total), deviation)
        np.add(total, noise, out=total)
        fingerprint = tuple(self._fingerprinter.compute_fingerprint(noise).tolist())
        self.supplements.append(SupplementaryNoise("service", weight, fingerprint))

    def _get_topic(self, name: str) -> Topic:
        return Topic(self._plan.key.epoch, self._plan.key.step, f"{name} {self._round_index}")


def _select_protected(updates: Sequence[NoisyUpdate]) -> list[NoisyUpdate]:
    return [update for update in updates if update.noise_seed is None]
