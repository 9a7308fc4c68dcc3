"""The order in which a worker sends a step's models and first requests. No I/O.

A step ends with its slowest visit, and whatever precedes that visit's request delays it: on the worker's core
and uplink, and on any cores that the nodes share. See journal/dispatch-order.md.
"""

import math
from collections import deque
from collections.abc import Callable, Mapping, Sequence
from typing import NamedTuple

from guildhall.accounting.control.state import Member

# The resolution of the event loop's timers.
MIN_WAIT_SECONDS = 0.001


class StartVisit(NamedTuple):
    member: Member


class PrepareVisit(NamedTuple):
    """Send the model ahead, because member lacks a probe."""

    member: Member


class Wait(NamedTuple):
    """Until a probe arrives, or for at most seconds if that is set."""

    seconds: float | None


class Dispatcher:
    """members is the result of Shard.start_step, and round_trip_seconds is that of StartStep."""

    def __init__(
        self,
        members: Sequence[Member],
        round_trip_seconds: Mapping[int, float],
        has_probes: Callable[[Member], bool],
    ) -> None:
        self._round_trip_seconds = round_trip_seconds
        self._has_probes = has_probes
        self._queue = deque(members)
        self._ranks = {member.index: rank for rank, member in enumerate(members)}
        # The members that have left _queue without their probes.
        self._prepared_members: list[Member] = []

    def handle_probe(self) -> None:
        """Call this whenever a result of has_probes may have changed."""
        members, self._prepared_members = self._prepared_members, []
        for member in members:
            (self._queue if self._has_probes(member) else self._prepared_members).append(member)
        # A slower member may still be queued from an earlier probe.
        self._queue = deque(sorted(self._queue, key=lambda member: self._ranks[member.index]))

    def choose_action(self, elapsed_seconds: float) -> StartVisit | PrepareVisit | Wait | None:
        """Return None once every visit has started."""
        if not self._queue:
            return Wait(None) if self._prepared_members else None
        if (seconds := self._compute_yield_seconds(self._queue[0]) - elapsed_seconds) > MIN_WAIT_SECONDS:
            return Wait(seconds)
        if self._has_probes(member := self._queue.popleft()):
            return StartVisit(member)
        self._prepared_members.append(member)
        return PrepareVisit(member)

    def _compute_yield_seconds(self, member: Member) -> float:
        """member yields to a slower one that lacks a probe, for the difference of their round trips.

        An unknown round trip is infinite. It neither yields nor makes others yield.
        """
        round_trips = (self._round_trip_seconds[each.index] for each in self._prepared_members)
        slowest_seconds = next((seconds for seconds in round_trips if seconds < math.inf), 0.0)
        return slowest_seconds - self._round_trip_seconds[member.index]
