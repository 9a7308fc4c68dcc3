"""Both ends of the custodian's protocol in memory, and agents that corrupt their shares."""

import numpy as np
from msgspec.structs import replace

from guildhall.agent.main import run_agent
from guildhall.custodian.core import CustodianCore
from guildhall.formats.wire.agent_messages import ShareReply
from guildhall.formats.wire.custodian_messages import Basis, CheckShares, SealedShare, ShareContext
from guildhall.formats.wire.step_messages import StepKey
from guildhall.protection.projections import Projector
from guildhall.protection.sealing import ShareSeeds, format_custodian_key, seal_seed, verify_session_key
from guildhall.protection.shares import split_update
from guildhall.transport.certificates import Authority

AUTHORITY = Authority.create("custodian")
CUSTODIAN_KEY = format_custodian_key(AUTHORITY.key.public_key())
STEP = StepKey(epoch=1, step=5)
NOISE_SEED = bytes(32)
FAULTY_MEMBER_ID = "member-001"
# The faulty member applies one of these to each reply, in turn. The last closes its connection.
CORRUPTIONS = (
    lambda reply: replace(reply, share=reply.share[1:]),
    lambda reply: replace(reply, share=(np.frombuffer(reply.share, np.int32) ^ (1 << 30)).data),
    lambda reply: replace(reply, sealed_seed=reply.sealed_seed[::-1]),
    lambda reply: replace(reply, rule_index=7, measurement=1.0),
    lambda reply: replace(reply, skill_gains=(1,)),
    lambda reply: replace(reply, share=memoryview(bytes(1 << 22))),
)


def create_basis(directions, random_seed=bytes(32)):
    directions = np.asarray(directions, np.float32)
    return Basis(directions.shape[1], 0, random_seed, directions.data)


def check_shares(core, request):
    job = core.start_check(request, "worker-0")
    job.check_shares()
    return core.finish_check(job)


class Submission:
    """The shares of updates, which are in units. Each has the noise of one sample, and a floor of 8."""

    def __init__(
        self, updates, min_counts=(1, 1, 1), max_norm=1e9, core=None, step=STEP, noise_deviation=0.0
    ):
        self.core = core or CustodianCore(AUTHORITY.key)
        self.basis = create_basis(np.random.default_rng(0).standard_normal((3, len(updates[0]))))
        public_key = verify_session_key(self.core.session_key, CUSTODIAN_KEY)
        self.shares, self.projections, sealed_shares = [], [], []
        for index, update in enumerate(updates):
            share, seed = split_update(np.asarray(update, np.int32))
            context = ShareContext(index, 10**6, 8 * 10**6, noise_deviation, min_counts[index % 3])
            self.shares.append(share)
            self.projections.append(projection := Projector(self.basis).project_share(share))
            sealed_seed = seal_seed(ShareSeeds(seed, NOISE_SEED), public_key, step, context)
            sealed_shares.append(
                SealedShare(context, sealed_seed, tuple(projection.random_products), max_norm)
            )
        self.request = CheckShares(step, self.basis, tuple(sealed_shares))


def run_corrupting_agent(config_path):
    corruptions = list(CORRUPTIONS)

    def intercept_reply(request, reply, send_message):
        is_corrupted = corruptions and isinstance(reply, ShareReply)
        send_message(corruptions.pop(0)(reply) if is_corrupted else reply)

    run_agent(config_path, intercept_reply if config_path.stem.startswith(FAULTY_MEMBER_ID) else None)
