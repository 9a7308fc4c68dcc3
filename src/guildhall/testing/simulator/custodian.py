"""The production custodian, with a record of all sums that any of its processes releases."""

import asyncio
import contextlib
import functools
import math
import random
from collections import defaultdict
from collections.abc import Callable, Iterator
from pathlib import Path
from unittest.mock import patch

import numpy as np

from guildhall.accounting.entries import Status, decode_entries
from guildhall.accounting.records import StepRecord
from guildhall.accounting.steps import noise_floor
from guildhall.config import CustodianConfig, TlsConfig
from guildhall.custodian.core import CustodianCore
from guildhall.custodian.jobs import Checker, CheckJob, CheckResult, ReleaseJob, expand_share
from guildhall.custodian.server import JobRunners, serve_custodian
from guildhall.protection.noise import SUPPLEMENT_INDEX, combine_seeds, expand_noise
from guildhall.protection.sealing import format_custodian_key
from guildhall.testing.simulator.loop import ViolationError
from guildhall.testing.simulator.network import Process
from guildhall.testing.simulator.reference import check_equal
from guildhall.transport.certificates import Authority
from guildhall.wire.custodian_messages import ReleasedSum, ReleaseSum
from guildhall.wire.step_messages import StepKey

AUTHORITY = Authority.create("simulated custodian")
CUSTODIAN_KEY = format_custodian_key(AUTHORITY.key.public_key())
# The lowest floor, in samples. It exceeds 8 visits of the smallest quotas, and a node has as many rows.
MIN_SAMPLE_COUNT = 24
MAX_CHECK_SECONDS = 0.03
# At most one checker fails in a step, so that the step still succeeds.
CHECKER_FAILURE_PROBABILITY = 0.05


class ReleaseLog:
    def __init__(self) -> None:
        # The members of each released sum.
        self.sums: dict[StepKey, frozenset[int]] = {}

    def record_release(self, job: ReleaseJob) -> None:
        """Covers the sums of aborted steps too. The noise is expanded again, at the sealed floor."""
        step, contexts = job.step, [share.context for share in job.included]
        subject = f"the sum of {step}"
        if step in self.sums:
            raise ViolationError(f"{subject} was released after that of {self.sums[step]}")
        self.sums[step] = frozenset(context.member_index for context in contexts)
        if not contexts:
            check_equal(f"{subject}, which has no member,", job.result, ReleasedSum(job.omissions))
            return
        for context in contexts:
            peer_count = sum(
                each.trains_encoder >= context.trains_encoder
                and 2 * (1000 - each.discount) >= 1000 - context.discount
                for each in contexts
            )
            if peer_count < context.min_member_count:
                raise ViolationError(f"{subject} has fewer members than {context} demands")
        actual = np.frombuffer(job.result.data, np.int32).astype(np.int64)
        for context, share_seeds, *_ in job.included:
            share = expand_share(step, context, share_seeds, np.empty(len(actual), np.float32))
            actual -= context.unit_multiple * share.astype(np.int64)
        floor = max(each.floor_weight for each in contexts)
        # Projected noise hides only the updates with the same projection.
        hiding_weights = (
            sum(
                each.noise_weight for each in contexts if each.projection_key in (b"", context.projection_key)
            )
            for context in contexts
        )
        weight = max(floor // 256, floor - min(hiding_weights))
        seeds = {share.context.member_index: share.seeds.noise for share in job.included}
        deviation = contexts[0].sample_deviation * math.sqrt(weight / 10**6)
        seed = combine_seeds("custodian", seeds, job.salt)
        if np.abs(actual - expand_noise(seed, step, SUPPLEMENT_INDEX, len(actual), deviation)).max() > 0.51:
            raise ViolationError(f"{subject} lacks the noise of its floor")

    def check_record(self, record: StepRecord) -> None:
        """A released sum may be lost on its way. Then the step applies no protected update."""
        entries = decode_entries(record.entries)
        is_applied = (entries["status"] == Status.APPLIED) & (entries["is_protected"] > 0)
        if indexes := frozenset(entries["member_index"][is_applied].tolist()):
            expected = self.sums.get(StepKey(record.epoch, record.step))
            check_equal(f"the set of applied protected members of step={record.step}", indexes, expected)


class _ObservedCore(CustodianCore):
    def __init__(self, process: Process, log: ReleaseLog) -> None:
        super().__init__(AUTHORITY.key, checker_count=2)
        self._process = process
        self._log = log

    def start_release(self, request: ReleaseSum) -> ReleaseJob:
        return _ObservedRelease(super().start_release(request), self._process, self._log)


class _ObservedRelease(ReleaseJob):
    def __init__(self, job: ReleaseJob, process: Process, log: ReleaseLog) -> None:
        super().__init__(**vars(job))
        # The server would turn an exception into an error response.
        self._record = functools.partial(process.scheduler.schedule_call, 0, log.record_release, self)

    def compute_sum(self) -> None:
        super().compute_sum()
        self._record()


async def run_custodian(process: Process, tls: TlsConfig, port: int, log: ReleaseLog) -> None:
    core, generator = _ObservedCore(process, log), process.scheduler.random
    checkers: defaultdict[int, Checker] = defaultdict(lambda: Checker(core.opener))
    failed_steps: set[StepKey] = set()

    async def run_check(job: CheckJob) -> CheckResult | None:
        await asyncio.sleep(generator.uniform(0, MAX_CHECK_SECONDS))
        result = checkers[job.checker_index].run_job(job)
        if job.step in failed_steps or generator.random() >= CHECKER_FAILURE_PROBABILITY:
            return result
        failed_steps.add(job.step)
        del checkers[job.checker_index]
        return None

    async def run_release(compute: Callable[[], None]) -> None:
        await asyncio.sleep(generator.uniform(0, MAX_CHECK_SECONDS))
        compute()

    config = CustodianConfig(
        name=process.name, tls=tls, port=port, authority_file=Path(), authority_key_file=Path()
    )
    await serve_custodian(config, core, JobRunners(run_check, run_release))


@contextlib.contextmanager
def scale_protection() -> Iterator[None]:
    """Scale the floor to the model, and seed the masks."""
    with (
        patch.object(noise_floor, "MIN_SAMPLE_COUNT", MIN_SAMPLE_COUNT),
        patch("secrets.token_bytes", random.Random(0).randbytes),
    ):
        yield
