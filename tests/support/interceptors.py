"""Agent entry points that delay, corrupt or duplicate replies."""

import asyncio
import logging
import random

import numpy as np
from msgspec.structs import replace

from guildhall.agent import visits
from guildhall.agent.main import run_agent
from guildhall.wire.agent_messages import LocalRequest, Pong

DEADLINE_SECONDS = 4.0
DISTANT_MEMBER_ID = "member-000"
DISTANT_ROUND_TRIP_SECONDS = 0.3


def fill_tensor(value):
    return lambda data: np.full(data.nbytes // value.itemsize, value).data


def truncate_tensor(data):
    return memoryview(data.tobytes()[:-4])


# By member_id: a field of a reply, and the function that corrupts it. gradient is in the
# BackwardReply of a split visit, and in the LocalReply of a local one.
CORRUPTIONS = {
    "nan-activations": ("activations", fill_tensor(np.float32("nan"))),
    "short-activations": ("activations", truncate_tensor),
    "unknown-labels": ("labels", fill_tensor(np.int32(4))),
    "infinite-gradient": ("gradient", fill_tensor(np.float32("inf"))),
    "overflowing-gradient": ("gradient", fill_tensor(np.float32(3e38))),
    "short-gradient": ("gradient", truncate_tensor),
    "oversized-gradient": ("gradient", lambda data: memoryview(bytes(1 << 20))),
}
# By member_id: the reply with this field is late.
LATE_FIELDS = {"late-forward": "activations", "late-backward": "gradient"}


def is_faulty_step(step):
    return step % 25 == 24


def run_faulty_agent(config_path):
    """Inject the fault that the agent's member_id names."""
    member_id = config_path.stem.removesuffix("-node-0")
    if member_id in ("duplicating", "short-gradient", *LATE_FIELDS):
        # These have split visits, and the others local ones.
        visits.MAX_LOCAL_TRUNK_PARAMETERS = 0

    def intercept_reply(request, reply, send_message):
        field, corrupt_field = CORRUPTIONS.get(member_id, ("", None))
        if member_id == "duplicating":
            send_message(reply)
            send_message(reply)
        elif isinstance(reply, Pong) or not is_faulty_step(reply.visit.identity.step):
            send_message(reply)
        elif getattr(reply, LATE_FIELDS.get(member_id, ""), None) is not None:
            asyncio.get_running_loop().call_later(2 * DEADLINE_SECONDS, send_message, reply)
        elif getattr(reply, field, None) is not None:
            send_message(replace(reply, **{field: corrupt_field(getattr(reply, field))}))
        else:
            send_message(reply)

    run_agent(config_path, intercept_reply)


def run_distant_agent(config_path):
    """Delay the replies of DISTANT_MEMBER_ID, and log the sample_start of each of its local visits."""

    def intercept_reply(request, reply, send_message):
        if isinstance(request, LocalRequest):
            logging.warning("local visit with sample_start=%d", request.sample_start)
        asyncio.get_running_loop().call_later(DISTANT_ROUND_TRIP_SECONDS, send_message, reply)

    run_agent(config_path, intercept_reply if config_path.stem.startswith(DISTANT_MEMBER_ID) else None)


def run_jittering_agent(config_path):
    """Delay each reply by a random time, so that the arrival order differs from step to step."""
    generator = random.Random(config_path.stem)

    def intercept_reply(request, reply, send_message):
        asyncio.get_running_loop().call_later(generator.uniform(0, 0.03), send_message, reply)

    run_agent(config_path, intercept_reply)


def run_split_only_agent(config_path):
    visits.MAX_LOCAL_TRUNK_PARAMETERS = 0
    run_agent(config_path)
