import random

import pytest
from msgspec.structs import replace

from guildhall.cluster.inventory import HostSpec, Inventory
from guildhall.cluster.placement import PreviousService, place_processes
from guildhall.cluster.spec import create_synthetic_spec
from guildhall.errors import InvalidInputError


def test_each_member_has_agents_on_two_hosts_and_every_agent_host_is_used():
    core_hosts = [
        HostSpec(name=name, address=name, roles=("ledger", "orchestrator", "api")) for name in "abc"
    ]
    compute_hosts = [
        HostSpec(name=name, address=name, roles=("worker", "worker", "agent")) for name in "defg"
    ]
    spec = create_synthetic_spec(40, 5)
    agents = place_processes(spec, Inventory(hosts=(*core_hosts, *compute_hosts))).agents
    assert {agent.host.name for agent in agents} == set("defg")
    for member in spec.members:
        assert len({agent.host.name for agent in agents if agent.member_id == member.member_id}) == 2


def test_agents_of_a_member_share_a_region():
    hosts = tuple(
        HostSpec(
            name=name, address=name, region=name, roles=("ledger", "orchestrator", "api", "worker", "agent")
        )
        for name in ("east", "north", "west")
    )
    placement = place_processes(create_synthetic_spec(3, 4), Inventory(hosts=hosts))

    assert [worker.region for worker in placement.topology.workers] == ["east", "north", "west"]
    assert len({(agent.member_id, agent.host.region) for agent in placement.agents}) == 3
    assert {agent.host.region for agent in placement.agents} == {"east", "north", "west"}

    def place_in_region(region):
        spec = create_synthetic_spec(3, 4)
        members = tuple(replace(member, region=region) for member in spec.members)
        return place_processes(replace(spec, members=members), Inventory(hosts=hosts))

    assert {agent.host.region for agent in place_in_region("north").agents} == {"north"}
    with pytest.raises(InvalidInputError, match="region='south'"):
        place_in_region("south")


@pytest.mark.parametrize("seed", range(5))
def test_name_denotes_one_endpoint_in_all_generations_and_their_branches(seed):
    generator, spec = random.Random(seed), create_synthetic_spec(0, 0)
    hosts = [
        HostSpec(name=name, address=name, roles=("ledger", "orchestrator", "api", "worker"))
        for name in "abcdefg"
    ]
    generations, endpoints = [[]], {}
    for _ in range(30):
        previous = generator.choice(generations[1:] or generations)
        placement = place_processes(
            spec, Inventory(hosts=tuple(generator.sample(hosts, 3))), previous=previous
        )
        services = [
            PreviousService(each.name, each.role, each.host.address, each.metrics_port)
            for each in placement.services
        ]
        generations.append(services)

        addresses = {service.address for service in services}
        assert {service for service in previous if service.address in addresses} <= set(services)
        for service in services:
            assert endpoints.setdefault(service.name, service) == service
