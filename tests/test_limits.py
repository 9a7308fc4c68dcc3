import errno
import os
from unittest.mock import Mock, patch

import pyarrow
import pytest

from guildhall.cli.main import main
from guildhall.data.arrow import read_rows
from guildhall.errors import UnavailableError
from guildhall.formats.indexes import READER_VERSION
from guildhall.ledger.etcd.supervisor.promise import read_promise
from guildhall.ledger.etcd.supervisor.runner import EtcdSupervisor
from guildhall.ledger.etcd.supervisor.storage import MemberStorage
from guildhall.ledger.replica.capacity import CapacityMonitor
from guildhall.ledger.store.files import list_names, read_file
from guildhall.system import limits

DESCRIPTOR_ERROR = OSError(errno.EMFILE, "Too many open files")


@pytest.mark.parametrize(
    ("membership", "files", "expected_count"),
    [
        ("0::/", {}, 64),
        ("0::/", {"cpu.max": "max 100000"}, 64),
        ("0::/", {"cpu.max": "50000 100000"}, 1),
        ("0::/", {"cpu.max": "9900000 100000"}, 64),
        ("0::/slice/unit", {"slice/cpu.max": "250000 100000", "slice/unit/cpu.max": "800000 100000"}, 3),
        ("1:cpu:/", {"cpu/cpu.cfs_quota_us": "-1", "cpu/cpu.cfs_period_us": "100000"}, 64),
        ("2:cpu,cpuacct:/docker/a", {"cpu/cpu.cfs_quota_us": "200000", "cpu/cpu.cfs_period_us": "100000"}, 2),
    ],
)
def test_core_count_obeys_the_smallest_cpu_quota(tmp_path, monkeypatch, membership, files, expected_count):
    for name, content in (files | {"membership": membership}).items():
        (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / name).write_text(f"{content}\n")
    monkeypatch.setattr(limits, "CGROUP_ROOT", tmp_path)
    monkeypatch.setattr(limits, "CGROUP_MEMBERSHIP_FILE", tmp_path / "membership")
    monkeypatch.setattr(os, "sched_getaffinity", lambda _: set(range(64)))
    assert limits.count_available_cores() == expected_count


@pytest.mark.parametrize(
    ("error", "option"),
    [
        (MemoryError(), "ulimit -v"),
        (DESCRIPTOR_ERROR, "ulimit -n"),
        (OSError(errno.EAGAIN, "Resource temporarily unavailable"), "ulimit -u"),
        (RuntimeError("can't start new thread"), "ulimit -u"),
    ],
)
def test_command_names_the_exhausted_limit(monkeypatch, capsys, error, option):
    monkeypatch.setattr("guildhall.cli.main.create_root_command", Mock(side_effect=error))
    with pytest.raises(SystemExit):
        main([])
    assert option in capsys.readouterr().err


def test_replica_without_descriptors_does_not_ask_for_disk_space():
    monitor = CapacityMonitor("ledger-0", None, 1)
    monitor.record_write_result(0, DESCRIPTOR_ERROR)
    assert "ulimit -n" in monitor.get_pause_reason(0)
    assert "disk space" not in monitor.get_pause_reason(0)


@pytest.mark.parametrize(
    "read_path", [read_file, list_names, read_promise, lambda path: MemberStorage(path).read_log()]
)
def test_lack_of_descriptors_is_not_treated_as_lost_data(tmp_path, read_path):
    (tmp_path / "etcd" / "member-00000001").mkdir(parents=True)
    with (
        pytest.raises(OSError, match="Too many open files"),
        patch("guildhall.ledger.etcd.supervisor.storage.read_log", side_effect=DESCRIPTOR_ERROR),
        patch("pathlib.Path.open", side_effect=DESCRIPTOR_ERROR),
        patch("os.listdir", side_effect=DESCRIPTOR_ERROR),
    ):
        read_path(tmp_path)


def test_lack_of_memory_is_not_reported_as_an_invalid_parquet_file(monkeypatch):
    monkeypatch.setattr("pyarrow.parquet.ParquetFile", Mock(side_effect=pyarrow.ArrowMemoryError()))
    with pytest.raises(MemoryError):
        list(read_rows(Mock(), Mock(format="parquet"), 0, 1, READER_VERSION))


def test_replica_refuses_an_address_space_that_etcd_does_not_fit(monkeypatch):
    monkeypatch.setattr("resource.getrlimit", lambda _: (8 << 30, 8 << 30))
    with pytest.raises(UnavailableError, match=r"12 GiB.*8\.0 GiB.*ulimit -v"):
        EtcdSupervisor(Mock(), Mock())
