from guildhall.ledger.replica.capacity import WRITE_ERROR_SECONDS, CapacityMonitor


def test_limits_name_the_remedy_and_clear_by_themselves():
    monitor = CapacityMonitor("ledger-0", max_storage_bytes=1000, min_free_bytes=100)
    monitor.add_measurement(0, storage_bytes=1000, free_bytes=500)
    assert "raise max_storage_bytes" in monitor.get_pause_reason(0)
    monitor.add_measurement(1, storage_bytes=10, free_bytes=99)
    assert "free disk space" in monitor.get_pause_reason(1)
    monitor.add_measurement(2, storage_bytes=10, free_bytes=100)
    assert monitor.get_pause_reason(2) is None


def test_write_error_is_reported_without_forbidding_a_retry():
    monitor = CapacityMonitor("ledger-0", None, 100)
    monitor.record_write_result(0, OSError(28, "No space left on device"))
    assert "No space left" in monitor.get_pause_reason(1)
    assert monitor.get_limit_reason() is None
    assert monitor.get_pause_reason(WRITE_ERROR_SECONDS) is None


def test_projection_uses_the_nearer_limit():
    monitor = CapacityMonitor("ledger-0", max_storage_bytes=1000, min_free_bytes=100)
    monitor.add_measurement(0, storage_bytes=100, free_bytes=5000)
    assert monitor.estimate_seconds_until_full() is None
    monitor.add_measurement(10, storage_bytes=200, free_bytes=4900)
    assert monitor.estimate_seconds_until_full() == 80
    monitor.add_measurement(20, storage_bytes=300, free_bytes=150)
    assert monitor.estimate_seconds_until_full() == 5
