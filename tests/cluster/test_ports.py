from concurrent.futures import ThreadPoolExecutor

from guildhall.cluster.ports import PORT_RANGE, allocate_ports


def test_concurrent_allocations_are_disjoint_before_any_server_listens():
    with ThreadPoolExecutor(8) as executor:
        ports = [port for allocation in executor.map(allocate_ports, [40] * 24) for port in allocation]
    assert len(set(ports)) == 40 * 24
    assert set(ports) <= set(PORT_RANGE)
