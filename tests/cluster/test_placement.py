from guildhall.cluster.inventory import HostSpec, Inventory
from guildhall.cluster.placement import place_processes
from guildhall.cluster.spec import create_synthetic_spec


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
