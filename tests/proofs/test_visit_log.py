import errno
import os
from types import SimpleNamespace
from unittest import mock

import pytest

from guildhall.errors import InvalidInputError, UnsupportedFormatError
from guildhall.proofs import visit_log
from guildhall.proofs.verification.node_logs import NodeLogCheck
from guildhall.proofs.visit_log import LoggedVisit, VisitLog, list_log_files, read_log_file


def write_steps(directory, steps):
    """Log steps as one process does."""
    log = VisitLog(directory)
    for step in steps:
        log.append_visit(LoggedVisit(step, 3, 8 * step, 8, 0))
    log.close()


def read_steps(directory):
    return [read_log_file(path)["step"].tolist() for path in list_log_files(directory)]


def test_each_process_writes_its_own_file(tmp_path):
    write_steps(tmp_path, [1, 2])
    write_steps(tmp_path, [5])

    assert read_steps(tmp_path) == [[1, 2], [5]]
    assert read_log_file(list_log_files(tmp_path)[1]).tolist() == [LoggedVisit(5, 3, 40, 8, 0)]


def test_oldest_files_are_deleted_at_the_size_limit(tmp_path, monkeypatch):
    monkeypatch.setattr(visit_log, "MAX_FILE_BYTES", 400)
    monkeypatch.setattr(visit_log, "MAX_LOG_BYTES", 2000)
    write_steps(tmp_path, range(1000))

    steps = [step for file_steps in read_steps(tmp_path) for step in file_steps]
    assert 30 <= len(steps) <= 2000 // visit_log.VISIT_DTYPE.itemsize
    assert steps == list(range(1000 - len(steps), 1000))


def test_power_loss_leaves_only_complete_rows(tmp_path):
    write_steps(tmp_path, [1, 2, 3])
    write_steps(tmp_path, [4])
    first, second = list_log_files(tmp_path)
    first.write_bytes(first.read_bytes()[: -visit_log.VISIT_DTYPE.itemsize] + bytes(100))
    second.write_bytes(bytes(64))

    assert read_steps(tmp_path) == [[1, 2], []]


def test_unwritable_log_delays_no_visit_and_resumes_in_a_new_file(tmp_path, monkeypatch, caplog):
    monkeypatch.setattr(visit_log, "RETRY_INTERVAL_SECONDS", 0)
    directory = tmp_path / "visits"
    directory.write_text("not a directory")
    log = VisitLog(directory)
    log.append_visit(LoggedVisit(1, 0, 0, 8, 0))
    directory.unlink()
    log.append_visit(LoggedVisit(2, 0, 0, 8, 0))
    log.close()

    assert "cannot write the visit log" in caplog.text
    assert read_steps(directory) == [[2]]


@pytest.mark.parametrize(("is_disk_full", "expected_status"), [(True, "warning"), (False, "failed")])
def test_entry_after_the_last_row_is_a_violation_unless_a_write_has_failed(
    tmp_path, is_disk_full, expected_status
):
    log = VisitLog(tmp_path)
    log.append_visit(LoggedVisit(1, 3, 8, 8, 0))
    if is_disk_full:
        log._file = mock.Mock(wraps=log._file, **{"write.side_effect": OSError(errno.ENOSPC, "disk full")})
        log.append_visit(LoggedVisit(2, 3, 16, 8, 0))
    log.close()

    assert check_step_2(tmp_path) == expected_status


def check_step_2(directory):
    check = NodeLogCheck("node", directory, 0, lambda _: ())
    visit = SimpleNamespace(node_id="node", node_index=3, sample_start=16, sample_count=8, attempt=0)
    check.add_entry(SimpleNamespace(status="applied", step=2, profile_version=0, path=[visit]), {})
    return check.create_check().status


def test_start_without_a_visit_marks_that_the_disk_may_have_lost_rows(tmp_path):
    write_steps(tmp_path, [1])
    for _ in range(3):
        write_steps(tmp_path, [])
    assert (read_steps(tmp_path), check_step_2(tmp_path)) == ([[1], []], "warning")

    write_steps(tmp_path, [2])
    assert (read_steps(tmp_path), check_step_2(tmp_path)) == ([[1], [2]], "ok")


def test_log_from_before_the_machines_restart_may_lack_its_last_rows(tmp_path):
    write_steps(tmp_path, [1])
    os.utime(list_log_files(tmp_path)[-1], (0, 0))

    assert check_step_2(tmp_path) == "warning"


def test_log_on_a_read_only_file_system_may_lack_its_last_rows(tmp_path, monkeypatch):
    write_steps(tmp_path, [1])
    monkeypatch.setattr(os, "statvfs", lambda _: SimpleNamespace(f_flag=os.ST_RDONLY))

    assert check_step_2(tmp_path) == "warning"


@pytest.mark.parametrize("is_restarted", [False, True])
def test_gap_is_marked_on_a_disk_that_cannot_create_a_file(tmp_path, monkeypatch, is_restarted):
    def open_existing(path, *arguments, open_descriptor=os.open, **options):
        if not os.path.exists(path):
            raise OSError(errno.ENOSPC, "no free inode")
        return open_descriptor(path, *arguments, **options)

    log = VisitLog(tmp_path)
    log.append_visit(LoggedVisit(1, 3, 8, 8, 0))
    log._file = mock.Mock(wraps=log._file, **{"write.side_effect": OSError(errno.ENOSPC, "disk full")})
    monkeypatch.setattr(os, "open", open_existing)
    if is_restarted:
        log.close()
        log = VisitLog(tmp_path)
    log.append_visit(LoggedVisit(2, 3, 16, 8, 0))
    log.close()

    assert (read_steps(tmp_path), check_step_2(tmp_path)) == ([[1], []], "warning")


def test_value_that_no_entry_can_have_fails_the_visit(tmp_path):
    with pytest.raises(InvalidInputError, match="attempt=256"):
        VisitLog(tmp_path).append_visit(LoggedVisit(1, 0, 0, 8, 256))


def test_log_of_a_later_release_is_refused(tmp_path):
    (tmp_path / "00000000").write_bytes(b"guildhall visit log 99\n")

    with pytest.raises(UnsupportedFormatError):
        read_steps(tmp_path)
