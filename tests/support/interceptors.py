"""Agent entry points that delay, corrupt or duplicate replies."""

import asyncio
import random

import numpy as np
from msgspec.structs import replace

from guildhall.agent.main import run_agent
from guildhall.formats.wire.agent_messages import BackwardReply, ForwardReply, Pong

DEADLINE_SECONDS = 4.0


def fill_tensor(value):
    return lambda data: np.full(data.nbytes // value.itemsize, value).data


def truncate_tensor(data):
    return memoryview(data.tobytes()[:-4])


# By member_id: the reply type, its field, and the function that corrupts that field.
CORRUPTIONS = {
    "nan-activations": (ForwardReply, "activations", fill_tensor(np.float32("nan"))),
    "short-activations": (ForwardReply, "activations", truncate_tensor),
    "unknown-labels": (ForwardReply, "labels", fill_tensor(np.int32(4))),
    "infinite-gradient": (BackwardReply, "encoder_gradient", fill_tensor(np.float32("inf"))),
    "overflowing-gradient": (BackwardReply, "encoder_gradient", fill_tensor(np.float32(3e38))),
    "short-gradient": (BackwardReply, "encoder_gradient", truncate_tensor),
    "oversized-gradient": (BackwardReply, "encoder_gradient", lambda data: memoryview(bytes(1 << 20))),
}
LATE_REPLY_TYPES = {"late-forward": ForwardReply, "late-backward": BackwardReply}


def is_faulty_step(step):
    return step % 25 == 24


def run_faulty_agent(config):
    """Inject the fault that the agent's member_id names."""
    member_id = config.name.removesuffix("-node-0")

    async def intercept_reply(request, reply):
        if member_id == "duplicating":
            return [reply, reply]
        if isinstance(reply, Pong) or not is_faulty_step(reply.visit.step_key.step):
            return [reply]
        if type(reply) is LATE_REPLY_TYPES.get(member_id):
            await asyncio.sleep(2 * DEADLINE_SECONDS)
        reply_type, field, corrupt_field = CORRUPTIONS.get(member_id, (None, None, None))
        if type(reply) is reply_type:
            return [replace(reply, **{field: corrupt_field(getattr(reply, field))})]
        return [reply]

    run_agent(config, intercept_reply)


def run_jittering_agent(config):
    """Delay each reply by a random time, so that the arrival order differs from step to step."""
    generator = random.Random(config.name)

    async def intercept_reply(request, reply):
        await asyncio.sleep(generator.uniform(0, 0.03))
        return [reply]

    run_agent(config, intercept_reply)
