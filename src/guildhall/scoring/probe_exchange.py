"""Divides the probes that most hosts need among a group of hosts, which send each other the results.

See journal/probe-exchange.md.
"""

import math
from collections.abc import Sequence
from typing import cast

import numpy as np

from guildhall.backends.selection import get_backend
from guildhall.dataplane.peers import PeerNetwork
from guildhall.learning.quantization import QuantizedVector, quantize_vector
from guildhall.learning.skill_baseline import ROUNDING_ERROR, ProbeResult
from guildhall.scoring.service import ScoringService
from guildhall.system.slices import split_range
from guildhall.wire.peer_messages import ProbeEvaluation, Topic
from guildhall.wire.step_messages import HostLayout

# An owner sends one gradient to every other host of its group, which bounds the size of a group.
MAX_GROUP_SIZE = 8


class ProbeExchange:
    """Used by the coordinator of each of hosts. A group never spans regions."""

    def __init__(
        self, epoch: int, hosts: Sequence[HostLayout], peers: PeerNetwork, scoring: ScoringService
    ) -> None:
        self.name = peers.name
        self._epoch = epoch
        self._peers = peers
        self._generator = scoring.generator
        self._backend = get_backend(scoring.model).description
        region = next(host.region for host in hosts if host.worker_names[0] == peers.name)
        names = [host.worker_names[0] for host in hosts if host.region == region]
        groups = (names[part] for part in split_range(0, len(names), math.ceil(len(names) / MAX_GROUP_SIZE)))
        self._group = next(group for group in groups if peers.name in group)
        # Their logit_error does not describe this host's float32 passes, so their results are not awaited.
        self._owners_with_other_backend: set[str] = set()

    def assign_owners(self, skills: Sequence[str]) -> dict[str, str]:
        """All hosts pass the same skills; see StartStep.common_skills."""
        if len(self._group) == 1:
            return {}
        return {name: self._group[index % len(self._group)] for index, name in enumerate(skills)}

    def send_result(self, step: int, skill: str, result: ProbeResult | None) -> None:
        """The owner of skill must call this in every step. None makes each host evaluate the probe itself."""
        topic = self._create_topic(step, skill)
        message = self._encode_result(topic, result) if result else ProbeEvaluation(topic, self._backend)
        # Each owner starts with its successor, so that no host is the last to receive every result.
        position = self._group.index(self.name)
        self._peers.send_message(self._group[position + 1 :] + self._group[:position], message)

    async def receive_result(self, step: int, skill: str, owner: str) -> ProbeResult | None:
        """Return None if this host must evaluate the probe itself."""
        if owner in self._owners_with_other_backend:
            return None
        topic = self._create_topic(step, skill)
        message = cast(ProbeEvaluation, await self._peers.receive_message(owner, topic))
        if message.backend != self._backend:
            self._owners_with_other_backend.add(owner)
            return None
        return _decode_result(message) if message.sample_losses else None

    def _create_topic(self, step: int, skill: str) -> Topic:
        return Topic(self._epoch, step, f"probe result/{skill}")

    def _encode_result(self, topic: Topic, result: ProbeResult) -> ProbeEvaluation:
        gradient = quantize_vector(result.gradient, result.gradient_norm, self._generator)
        return ProbeEvaluation(
            topic,
            self._backend,
            result.sample_losses.tobytes(),
            gradient.level_size,
            gradient.levels.tobytes(),
            gradient.outlier_indexes.tobytes(),
            gradient.outlier_values.tobytes(),
            result.gradient_norm,
            result.gradient_error + gradient.product_error + ROUNDING_ERROR * result.gradient_norm,
            result.logit_error,
            result.head.tobytes(),
        )


def _decode_result(message: ProbeEvaluation) -> ProbeResult:
    gradient = QuantizedVector(
        message.level_size,
        np.frombuffer(message.levels, np.int16),
        np.frombuffer(message.outlier_indexes, np.uint32),
        np.frombuffer(message.outlier_values, np.float32),
    )
    return ProbeResult(
        np.frombuffer(message.sample_losses, np.float64),
        gradient.decode_vector(),
        message.gradient_norm,
        message.gradient_error,
        message.logit_error,
        np.frombuffer(message.head, np.float64),
    )
