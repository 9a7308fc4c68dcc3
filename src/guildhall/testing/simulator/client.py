"""The requests of members, the treasurer and the operator, as an API server passes them to the ledger."""

import asyncio
import contextlib
import random
from collections.abc import Callable

from msgspec.structs import replace

from guildhall.accounting.control import events
from guildhall.accounting.profiles import (
    DenyAll,
    ExcludeTask,
    MaxSkillGain,
    MaxTotalSkillGain,
    MaxUpdateNorm,
    Rules,
)
from guildhall.errors import ConflictError, UnavailableError
from guildhall.ledger.control.metadata import LedgerView, MetadataStore
from guildhall.ledger.months.treasury import Treasury
from guildhall.ledger.replication.replica_client import ReplicaClient
from guildhall.testing.simulator import model
from guildhall.testing.simulator.checker import SafetyChecker

MAX_REQUEST_INTERVAL_SECONDS = 0.8
# Above 2**53, so that floating-point arithmetic would lose cents.
REVENUE_CENTS = 10**17


class SimulatedClient:
    """Reports every response to checker. Suspends training or a member only while may_disrupt holds."""

    def __init__(
        self,
        metadata: MetadataStore,
        replicas: ReplicaClient,
        treasury: Treasury,
        checker: SafetyChecker,
        generator: random.Random,
        may_disrupt: Callable[[], bool],
        mean_batch_size: int,
    ) -> None:
        self._metadata = metadata
        self._replicas = replicas
        self._treasury = treasury
        self._checker = checker
        self._random = generator
        self._may_disrupt = may_disrupt
        self._mean_batch_size = mean_batch_size
        self._settled_count = 0

    async def run(self) -> None:
        weights = {
            self._edit_profile: 10,
            self._read_balances: 5,
            self._settle_month: 4,
            self._change_policy: 1,
            self._suspend_work: 1,
        }
        while True:
            await asyncio.sleep(self._random.uniform(0, MAX_REQUEST_INTERVAL_SECONDS))
            (send_request,) = self._random.choices(list(weights), list(weights.values()))
            with contextlib.suppress(UnavailableError, ConflictError):
                view = await self._metadata.read_view()
                await self._resume_work(view)
                await send_request(view)

    async def _append_change(self, change: events.Change) -> None:
        self._checker.record_acknowledgement(
            replace(await self._metadata.append_change(change), change=change)
        )

    async def _edit_profile(self, view: LedgerView) -> None:
        member = self._random.choice(list(view.control.members.values()))
        choices: list[Rules] = [(), (), (DenyAll(),), (MaxUpdateNorm(self._random.uniform(0, 0.012)),)]
        exclusion = ExcludeTask(self._random.choice(model.TASKS).name)
        first, second = (
            MaxTotalSkillGain(skill, self._random.choice((0.0, 0.002)))
            for skill in self._random.sample(list(model.PROBES), 2)
        )
        choices += [(exclusion,), (first,), (first, exclusion, second)]
        choices += [(MaxSkillGain(first.skill, first.limit),), (MaxSkillGain(first.skill, 0.001), second)]
        if model.PROJECTED_PROBES.keys() <= view.control.skills.keys():
            projected = [MaxSkillGain(skill, is_projected=True) for skill in model.PROJECTED_PROBES]
            choices += [(projected[0],), (projected[1],), (*projected,), (first, exclusion, projected[0])] * 3
        rules = self._random.choice(choices)
        await self._append_change(events.ProfileEdited(member.member_id, member.profile.version + 1, rules))

    async def _read_balances(self, _: LedgerView) -> None:
        min_version = self._checker.model_version
        head = (await self._metadata.read_view()).head
        self._checker.check_balances(
            min_version, head, await self._replicas.get_balances(head, head.model_version)
        )

    async def _settle_month(self, view: LedgerView) -> None:
        """Each client settles every month in order, so requests repeat and race with different revenues."""
        month = view.months[self._settled_count].month
        try:
            revenue_cents = REVENUE_CENTS + self._random.randrange(2)
            settlement = await self._treasury.settle_month(month, revenue_cents, end_early=True)
        except ConflictError:
            settlement = await self._treasury.get_settlement(month)
        self._checker.check_settlement(settlement, view.head.model_version if month == view.open_month else 0)
        self._settled_count += 1

    async def _change_policy(self, view: LedgerView) -> None:
        policy = replace(
            view.control.policy,
            learning_rate=self._random.uniform(0.01, 0.03),
            second_moment_rate=self._random.uniform(0.02, 0.1),
            target_batch_size=round(self._mean_batch_size * self._random.uniform(2 / 3, 4 / 3)),
            scoring=self._random.choice(("direct", "sampled")),
            max_period=self._random.choice((1, 3, 128, 128)),
            max_period_share=self._random.choice((0.2, 1, 1)),
            # With 64, a profile with two skill rules is expensive.
            probe_sample_budget=self._random.choice((64, 512)),
        )
        await self._append_change(events.PolicyChanged(policy))

    async def _suspend_work(self, view: LedgerView) -> None:
        if self._may_disrupt():
            member_id = self._random.choice(list(view.control.members))
            changes: list[events.Change] = [events.PauseChanged(True), events.MemberRemoved(member_id)]
            await self._append_change(self._random.choice(changes))

    async def _resume_work(self, view: LedgerView) -> None:
        if view.control.is_paused:
            await self._append_change(events.PauseChanged(False))
        for member in view.control.members.values():
            if not member.is_enrolled:
                await self._append_change(events.MemberAdmitted(member.member_id))
