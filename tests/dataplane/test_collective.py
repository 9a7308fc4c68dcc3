import asyncio

import numpy as np
import pytest

from guildhall.dataplane.collective import MIN_SLICE_BYTES, Collective, CountedSum
from guildhall.errors import IntegrityError
from guildhall.wire.step_messages import HostLayout
from tests.support.coroutines import run_async
from tests.support.peers import MemoryNetwork

# Each letter is the region of one host.
LAYOUTS = ["a", "aa", "aaaaa", "abc", "abaacb"]
# Gives slices of unequal lengths to up to eight owners.
LARGE_LENGTH = 2 * MIN_SLICE_BYTES + 1


def create_hosts(regions):
    return [HostLayout((f"{region}-{index}",), region) for index, region in enumerate(regions)]


def create_terms(host_count, length):
    generator = np.random.default_rng(0)
    return [
        CountedSum(generator.standard_normal(length, np.float32), (1 << index, 1))
        for index in range(host_count)
    ]


def add_terms(hosts, network, terms, step=0, epoch=1, **options):
    collectives = [Collective(epoch, hosts, peer) for peer in network.peers.values()]
    pairs = zip(collectives, terms, strict=True)
    return asyncio.gather(*(each.add_vectors(step, "sum", term, **options) for each, term in pairs))


def assert_is_sum(result, terms):
    expected = np.sum([term.vector for term in terms], axis=0, dtype=np.float64)
    np.testing.assert_allclose(result.vector, expected, atol=1e-5)
    assert result.counts == (sum(term.counts[0] for term in terms), len(terms))


@pytest.mark.parametrize("length", [1, LARGE_LENGTH])
@pytest.mark.parametrize("regions", LAYOUTS)
@run_async
async def test_all_hosts_receive_the_same_bits_in_any_message_order(regions, length):
    hosts = create_hosts(regions)
    terms = create_terms(len(hosts), length)
    results = []
    for seed in range(3):
        results += await add_terms(hosts, MemoryNetwork(hosts, seed), terms, first_owner_index=seed)

    assert len({(result.vector.tobytes(), result.counts) for result in results}) == 1
    assert_is_sum(results[0], create_terms(len(hosts), length))


@pytest.mark.parametrize("contributors", [[1], [2, 0]])
@pytest.mark.parametrize("regions", LAYOUTS[2:])
@run_async
async def test_terms_of_other_hosts_than_the_contributors_are_ignored(regions, contributors):
    hosts = create_hosts(regions)
    terms = create_terms(len(hosts), LARGE_LENGTH)

    for result in await add_terms(hosts, MemoryNetwork(hosts), terms, contributors=contributors):
        assert_is_sum(result, [terms[index] for index in contributors])


@run_async
async def test_sums_of_other_steps_and_epochs_do_not_mix():
    hosts = create_hosts("aab")
    network = MemoryNetwork(hosts)
    terms = create_terms(9, 5)
    groups = {(0, 1): terms[:3], (1, 1): terms[3:6], (0, 2): terms[6:]}

    sums = {key: add_terms(hosts, network, group, *key) for key, group in groups.items()}

    for key, group in groups.items():
        for result in await sums[key]:
            assert_is_sum(result, group)


@run_async
async def test_vector_crosses_between_regions_once_and_no_host_sends_it_twice():
    hosts = create_hosts("aaaabbbb")
    network = MemoryNetwork(hosts)
    terms = create_terms(len(hosts), LARGE_LENGTH)
    vector_bytes = terms[0].vector.nbytes

    await add_terms(hosts, network, terms)

    def count_bytes(sender_prefix, receiver_prefix):
        return sum(
            count
            for (sender, receiver), count in network.byte_counts.items()
            if sender.startswith(sender_prefix) and receiver.startswith(receiver_prefix)
        )

    assert count_bytes("a", "b") == pytest.approx(vector_bytes, rel=0.01)
    assert max(count_bytes(name, "") for name in network.peers) < 2 * vector_bytes


@run_async
async def test_term_of_another_length_is_refused():
    hosts = create_hosts("aa")

    with pytest.raises(ExceptionGroup) as raised:
        await add_terms(hosts, MemoryNetwork(hosts), [*create_terms(1, 4), *create_terms(1, 1)])

    assert raised.group_contains(IntegrityError, match="a-1 sent 4 bytes; expected 16")
