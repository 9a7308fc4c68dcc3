"""The production agent, with the workload's absences, delays and invalid replies applied to what it sends."""

import asyncio
from collections.abc import Callable
from pathlib import Path
from unittest import mock

import numpy as np
from msgspec.structs import replace

from guildhall.agent.main import run_agent
from guildhall.agent.shares import ShareRunner
from guildhall.config import AgentConfig, load_config
from guildhall.testing.faults.hooks import Breakpoint, HookState, install_clock_hook, register_process
from guildhall.testing.recording.history import read_clock
from guildhall.testing.workload.launch import get_host_directory
from guildhall.testing.workload.link_counters import LinkCounters, install_byte_counting, open_link_counters
from guildhall.testing.workload.network import AgentLink
from guildhall.testing.workload.spec import WORKLOAD_FILE, Workload
from guildhall.testing.workload.stragglers import ABSENT, StragglerSchedule
from guildhall.wire.agent_messages import (
    BackwardReply,
    FirstRequest,
    LocalReply,
    ShareReply,
)
from guildhall.wire.model_messages import ModelUpdate
from guildhall.wire.step_messages import Message


class ReplyFaults:
    def __init__(self, workload: Workload, node_id: str, state: HookState, counters: LinkCounters) -> None:
        self._counters = counters
        self._state = state
        self._workload = workload
        self._node_id = node_id
        member_id = node_id.rpartition("-node-")[0]
        self._cohort = workload.get_member_cohorts()[member_id]
        self._link = AgentLink(workload, member_id, node_id)
        self._schedule = StragglerSchedule(workload, node_id)

    def install_model_downloads(self) -> None:
        """Make each ModelUpdate that this process receives occupy the link."""
        receive_model = ShareRunner.receive_model

        def download_model(runner: ShareRunner, update: ModelUpdate) -> None:
            receive_model(runner, update)
            self._link.receive_message(update, read_clock())

        mock.patch.object(ShareRunner, "receive_model", download_model).start()

    def intercept_reply(
        self, request: Message, reply: Message, send_message: Callable[[Message], None]
    ) -> None:
        self._counters.visit_count += isinstance(request, FirstRequest)
        now = read_clock()
        delay_seconds = self._schedule.get_delay(now)
        if delay_seconds == ABSENT:
            return
        delay_seconds += self._link.compute_delay(request, reply, now)
        if delay_seconds:
            asyncio.get_running_loop().call_later(delay_seconds, self._send_reply, reply, send_message)
        else:
            self._send_reply(reply, send_message)

    def _send_reply(self, reply: Message, send_message: Callable[[Message], None]) -> None:
        if isinstance(reply, LocalReply | BackwardReply):
            self._state.stop_if_armed(Breakpoint.BEFORE_BACKWARD_REPLY)
            if self._cohort.invalid_reply_fraction:
                reply = self._corrupt_reply(reply)
        elif isinstance(reply, ShareReply):
            self._state.stop_if_armed(Breakpoint.BEFORE_BACKWARD_REPLY)
            if self._cohort.invalid_reply_fraction:
                reply = self._corrupt_share(reply)
        send_message(reply)

    def _corrupt_share(self, reply: ShareReply) -> ShareReply:
        """With probability invalid_reply_fraction, truncate the share or its seed, or enlarge the update."""
        generator = self._workload.create_generator("invalid", self._node_id, reply.visit.identity.step)
        if generator.random() >= self._cohort.invalid_reply_fraction:
            return reply
        share = np.frombuffer(reply.share, np.int32)
        replies = (
            replace(reply, share=share[1:].data),
            replace(reply, sealed_seed=reply.sealed_seed[1:]),
            replace(reply, share=(share + (1 << 20)).data),
        )
        return generator.choice(replies)

    def _corrupt_reply(self, reply: LocalReply | BackwardReply) -> Message:
        """With probability invalid_reply_fraction, make the gradient non-finite or too short."""
        generator = self._workload.create_generator("invalid", self._node_id, reply.visit.identity.step)
        if generator.random() >= self._cohort.invalid_reply_fraction:
            return reply
        # In either codec, the first bytes are a float32.
        prefix = np.array(generator.choice([[np.nan], [np.inf], []]), np.float32).tobytes()
        return replace(reply, gradient=memoryview(prefix + bytes(reply.gradient)[4:]))


def run_workload_agent(config_path: Path) -> None:
    config = load_config(config_path, AgentConfig)
    host_directory = get_host_directory()
    workload = load_config(host_directory / WORKLOAD_FILE, Workload)
    state = HookState()
    if workload.faults:
        state = register_process(host_directory, config.name)
        install_clock_hook(state)
    counters = open_link_counters(host_directory, config.name)
    install_byte_counting(counters)
    faults = ReplyFaults(workload, config.name, state, counters)
    faults.install_model_downloads()
    run_agent(config_path, faults.intercept_reply)
