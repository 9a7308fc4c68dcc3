"""The simulated connection between one agent and the service."""

import math

import msgspec

from guildhall.testing.workload.spec import Workload

BYTES_PER_MEGABIT = 125_000


def count_encoded_bytes(message: msgspec.Struct) -> int:
    """The copy takes a tenth of the time of a search for the message's buffers in Python."""
    return len(msgspec.msgpack.encode(message))


class _Direction:
    """Transmits one message at a time, so that concurrent visits share the bandwidth."""

    def __init__(self, megabits_per_second: float | None) -> None:
        self._megabits_per_second = megabits_per_second
        self._idle_time = -math.inf

    def transmit_message(self, message: msgspec.Struct, now: float) -> float:
        """Return the time at which the last byte of message is transmitted."""
        if self._megabits_per_second is None:
            return now
        self._idle_time = max(self._idle_time, now) + self.compute_duration(count_encoded_bytes(message))
        return self._idle_time

    def compute_duration(self, byte_count: int) -> float:
        return byte_count / BYTES_PER_MEGABIT / (self._megabits_per_second or math.inf)


class AgentLink:
    """All nodes of a member have the same latency. Each has its own bandwidth and jitter."""

    def __init__(self, workload: Workload, member_id: str, node_id: str) -> None:
        cohort = workload.get_member_cohorts()[member_id]
        factor = workload.create_generator("latency", member_id).lognormvariate(0, cohort.latency_sigma)
        self.latency_seconds = cohort.latency_seconds * factor
        self._jitter_seconds = cohort.jitter_seconds
        self._jitter_generator = workload.create_generator("jitter", node_id)
        self._download = _Direction(cohort.download_megabits_per_second)
        self._upload = _Direction(cohort.upload_megabits_per_second)
        self._is_constant = not (
            cohort.jitter_seconds or cohort.download_megabits_per_second or cohort.upload_megabits_per_second
        )

    def compute_delay(self, request: msgspec.Struct, reply: msgspec.Struct, now: float) -> float:
        """Return the seconds that the link adds to an exchange whose reply is ready at now."""
        if self._is_constant:
            return self.latency_seconds
        end_time = self._upload.transmit_message(reply, self._download.transmit_message(request, now))
        jitter_seconds = self._jitter_seconds * self._jitter_generator.expovariate(1.0)
        return end_time - now + self.latency_seconds + jitter_seconds

    def receive_message(self, message: msgspec.Struct, now: float) -> None:
        """Occupy the download with a message that has no reply. A later request waits behind it."""
        self._download.transmit_message(message, now)

    def compute_mean_delay(self, byte_count: int) -> float:
        """Return the mean seconds that the idle link adds to an exchange of byte_count in each direction."""
        transfer_seconds = self._download.compute_duration(byte_count) + self._upload.compute_duration(
            byte_count
        )
        return transfer_seconds + self.latency_seconds + self._jitter_seconds
