import socket
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

import pytest

from guildhall.cluster.ports import PORT_RANGE, allocate_ports


def test_concurrent_allocations_are_disjoint_before_any_server_listens():
    with ThreadPoolExecutor(8) as executor:
        ports = [port for allocation in executor.map(allocate_ports, [40] * 24) for port in allocation]
    assert len(set(ports)) == 40 * 24
    assert set(ports) <= set(PORT_RANGE)


def test_block_stays_reserved_after_the_allocating_process_exits():
    script = "from guildhall.cluster.ports import allocate_ports; print(*allocate_ports(1))"
    first_port = int(subprocess.check_output([sys.executable, "-c", script]))
    with socket.socket() as reservation, pytest.raises(OSError, match="already in use"):
        reservation.bind(("127.0.0.1", first_port - 1))


def test_ports_are_outside_the_configured_ephemeral_range(tmp_path, monkeypatch):
    (range_file := tmp_path / "ip_local_port_range").write_text("16000\t65535\n")
    monkeypatch.setattr("guildhall.cluster.ports.EPHEMERAL_RANGE_FILE", range_file)

    assert max(allocate_ports(100)) < 16000
