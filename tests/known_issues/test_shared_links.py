"""A member's nodes usually share one link, which each transfer to a sibling slows down."""

import pytest

from guildhall.testing.simulator.network import FRAME_BYTES, SlowLink
from tests.testing.simulator.test_slow_links import run_cluster

# The whole model takes about 15 s.
BYTES_PER_SECOND = 75_000


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="each hedge sends a sibling the whole model")
def test_one_node_at_a_time_receives_the_whole_model_over_a_slow_link():
    receivers = set()

    def record_packet(packet):
        if packet.destination in cluster.network.slow_links and b"ModelSnapshot" in packet.data:
            receivers.add(packet.destination)

    with run_cluster(nodes_per_member=5, slow_link=SlowLink(BYTES_PER_SECOND)) as cluster:
        cluster.network.on_packet = record_packet
        while not receivers:
            cluster.scheduler.advance_time(0.1)
        cluster.scheduler.advance_time(FRAME_BYTES[b"ModelSnapshot"] / BYTES_PER_SECOND - 1)

    assert len(receivers) == 1, receivers
