"""When an agent is absent or delayed: a function of the seed, the agent's name and Unix time.

Agents on any host and the checker evaluate it separately and agree, with no communication.
"""

import functools
import math

from guildhall.testing.workload.spec import Workload

ABSENT = math.inf


class StragglerSchedule:
    """Divides time into episodes with independent states. Each agent's episodes have their own phase."""

    def __init__(self, workload: Workload, node_id: str) -> None:
        self._workload = workload
        self._node_id = node_id
        self._phase = workload.create_generator("phase", node_id).random()
        self._get_episode_delay = functools.lru_cache(maxsize=8)(self._draw_delay)

    def get_delay(self, unix_time: float) -> float:
        """Return the seconds by which a reply at unix_time is late, or ABSENT if it is never sent."""
        return self._get_episode_delay(self._get_episode_index(unix_time))

    def has_fault(self, start_time: float, end_time: float) -> bool:
        indexes = range(self._get_episode_index(start_time), self._get_episode_index(end_time) + 1)
        return any(map(self._get_episode_delay, indexes))

    def _get_episode_index(self, unix_time: float) -> int:
        return math.floor(unix_time / self._workload.stragglers.episode_seconds + self._phase)

    def _draw_delay(self, episode_index: int) -> float:
        stragglers = self._workload.stragglers
        generator = self._workload.create_generator("episode", self._node_id, episode_index)
        quantile = generator.random()
        if quantile < stragglers.absent_fraction:
            return ABSENT
        if quantile < stragglers.absent_fraction + stragglers.delayed_fraction:
            return generator.uniform(stragglers.min_delay_seconds, stragglers.max_delay_seconds)
        return 0.0
