"""Both ends of the custodian's protocol in memory, and agents that corrupt their shares."""

from collections import defaultdict

import numpy as np
from msgspec.structs import replace

from guildhall.agent.main import run_agent
from guildhall.codecs.shares import round_with_noise, subtract_mask
from guildhall.custodian.core import CustodianCore
from guildhall.custodian.jobs import Checker
from guildhall.protection.key_streams import create_seed, expand_mask_bits
from guildhall.protection.noise import draw_noise
from guildhall.protection.projections import Projector, RandomRows, compute_rounding_level
from guildhall.protection.sealing import SeedSealer, ShareSeeds, format_custodian_key
from guildhall.transport.certificates import Authority
from guildhall.wire.agent_messages import ShareReply, VetoReply
from guildhall.wire.custodian_messages import (
    Basis,
    CheckShares,
    ReleaseSum,
    SealedShare,
    SetBasis,
    ShareContext,
)
from guildhall.wire.step_messages import StepKey

AUTHORITY = Authority.create("custodian")
CUSTODIAN_KEY = format_custodian_key(AUTHORITY.key.public_key())
STEP = StepKey(epoch=1, step=5)
NOISE_SEED = bytes(32)
FAULTY_MEMBER_ID = "member-001"
# The faulty member applies one of these to each reply, in turn. The last closes its connection.
CORRUPTIONS = (
    lambda reply: replace(reply, share=reply.share[1:]),
    lambda reply: replace(reply, share=(np.frombuffer(reply.share, np.int16) ^ (1 << 14)).data),
    lambda reply: replace(reply, sealed_seed=reply.sealed_seed[::-1]),
    lambda reply: VetoReply(reply.visit, reply.row_count, reply.noise_nonce, 7, 1.0),
    lambda reply: replace(reply, skill_gains=(1,)),
    lambda reply: replace(reply, share=memoryview(bytes(1 << 22))),
)


def create_basis(directions):
    directions = np.asarray(directions, np.float32)
    return Basis(directions.shape[1], 0, directions.data)


class Submission:
    """The shares of updates, which are in step units. Each has the noise of one sample, and a floor of 8."""

    def __init__(
        self,
        updates,
        min_counts=(1, 1, 1),
        max_norm=1e9,
        core=None,
        step=STEP,
        deviation=0.0,
        last_context_fields=None,
    ):
        self.core, self.step = core or CustodianCore(AUTHORITY.key, checker_count=2), step
        self.checkers = defaultdict(lambda: Checker(self.core.opener))
        length = len(updates[0])
        self.basis = create_basis(np.random.default_rng(0).standard_normal((3, length)))
        sealer = SeedSealer(self.core.session_key, CUSTODIAN_KEY)
        # In step units, with the noise.
        self.applied_updates = np.array(updates, np.float32)
        self.totals, self.products, sealed_shares = np.zeros((len(updates), length), np.int32), [], []
        for index, update in enumerate(self.applied_updates):
            multiple = 1 + index % 2
            level = compute_rounding_level(np.linalg.norm(update) / multiple, length)
            seeds = ShareSeeds(create_seed(), NOISE_SEED, level)
            context = ShareContext(
                index, 10**6, 8 * 10**6, deviation, multiple, deviation / multiple, min_counts[index % 3]
            )
            if last_context_fields and index == len(updates) - 1:
                context = replace(context, **last_context_fields)
            noise = draw_noise(NOISE_SEED, step, index, length, context.noise_deviation)
            units = round_with_noise(update, noise, multiple)
            share = subtract_mask(units, expand_mask_bits(seeds.mask, length))
            self.products.append(Projector(self.basis).add_share(share, multiple, self.totals[index]))
            random_products = tuple(RandomRows(bytes(32), length).multiply_share(share))
            sealed_seed = sealer.seal_seed(seeds, step, context)
            sealed_shares.append(SealedShare(context, sealed_seed, random_products, max_norm / multiple))
        self.request = CheckShares(step, "worker-0", bytes(32), tuple(sealed_shares))

    def check_shares(self, request=None):
        request = request or self.request
        self.core.add_shares(request)
        self.core.set_basis(SetBasis(request.step, self.basis), "worker-0")
        self.run_checks()

    def run_check(self, job):
        return self.checkers[job.checker_index].run_job(job)

    def run_checks(self):
        while jobs := self.core.start_checks():
            for job in jobs:
                self.core.finish_check(job, self.run_check(job))

    def release_sum(self, indexes=None, salt=b"", step=None):
        indexes = frozenset(range(len(self.totals)) if indexes is None else indexes)
        job = self.core.start_release(ReleaseSum(step or self.step, indexes, salt))
        job.compute_sum()
        return job.result

    def add_worker_shares(self, released):
        included = [index for index in range(len(self.totals)) if index not in released.omissions]
        return np.frombuffer(released.data, np.int32) + self.totals[included].sum(0)


def run_corrupting_agent(config_path):
    corruptions = list(CORRUPTIONS)

    def intercept_reply(request, reply, send_message):
        is_corrupted = corruptions and isinstance(reply, ShareReply)
        send_message(corruptions.pop(0)(reply) if is_corrupted else reply)

    run_agent(config_path, intercept_reply if config_path.stem.startswith(FAULTY_MEMBER_ID) else None)
