"""Publishes the expiry of the certificates that a service process loaded: to its log, metrics and etcd."""

import asyncio
import contextlib
import logging
from collections.abc import Awaitable, Callable
from datetime import UTC, datetime, timedelta

import msgspec
from cryptography import x509
from cryptography.x509.oid import NameOID
from prometheus_client import Gauge

from guildhall.config import ApiConfig, ServiceConfig
from guildhall.config.cluster import ConfigurationTracker
from guildhall.errors import GuildhallError
from guildhall.ledger.etcd.client.store import EtcdClient
from guildhall.ledger.keyspace import keys
from guildhall.ledger.keyspace.transactions import Get, Put, RevisionCondition, TransactionStore
from guildhall.schemas import CertificateExpiry
from guildhall.system.exception_groups import raise_first_error
from guildhall.transport.certificates import EXPIRY_WARNING_INTERVAL, read_certificates

# Outside keys.PREFIX, because reports describe running processes and belong in no backup.
REPORT_PREFIX = "certificate-reports/1/"
REPORT_INTERVAL_SECONDS = 3600.0
RETRY_SECONDS = 3.0
# An older report is that of a process that has been stopped or removed.
MAX_REPORT_AGE = timedelta(days=1)

logger = logging.getLogger(__name__)
EXPIRY = Gauge(
    "guildhall_certificate_expiry_timestamp_seconds",
    "The expiry of each certificate and authority that the process loaded",
    ["kind", "name"],
)


class CertificateReport(msgspec.Struct, frozen=True):
    report_time: datetime
    certificates: list[CertificateExpiry]


async def run_with_certificate_reports(
    config: ServiceConfig, run_service: Callable[[ConfigurationTracker], Awaitable[None]]
) -> None:
    """Run the service, which must keep the tracker that it receives current.

    The files are read once, as the service reads them: a renewal counts after the restart.
    """
    tracker = ConfigurationTracker(config.topology)
    with raise_first_error():
        async with asyncio.TaskGroup() as tasks:
            reports = tasks.create_task(_report_periodically(config, tracker))
            await run_service(tracker)
            reports.cancel()


async def read_reported_certificates(store: TransactionStore) -> set[CertificateExpiry]:
    result = await store.run_transaction([], [keys.create_prefix_read(REPORT_PREFIX)])
    reports = [msgspec.json.decode(stored.value, type=CertificateReport) for stored in result.values.values()]
    return {
        certificate
        for report in reports
        if datetime.now(UTC) - report.report_time < MAX_REPORT_AGE
        for certificate in report.certificates
    }


def _read_certificates(config: ServiceConfig) -> list[CertificateExpiry]:
    paths = {config.tls.certificate_file, config.tls.ca_file}
    if isinstance(config, ApiConfig):
        paths |= {config.agent_ca_file, config.https_tls.certificate_file}
    return [_describe_certificate(certificate) for path in paths for certificate in read_certificates(path)]


def _describe_certificate(certificate: x509.Certificate) -> CertificateExpiry:
    subject = {attribute.oid: str(attribute.value) for attribute in certificate.subject}
    return CertificateExpiry(
        expiry_time=certificate.not_valid_after_utc,
        kind=subject.get(NameOID.ORGANIZATIONAL_UNIT_NAME, ""),
        name=subject.get(NameOID.COMMON_NAME, ""),
    )


async def _report_periodically(config: ServiceConfig, tracker: ConfigurationTracker) -> None:
    certificates = _read_certificates(config)
    for certificate in certificates:
        EXPIRY.labels(certificate.kind, certificate.name).set(certificate.expiry_time.timestamp())
    while True:
        for certificate in certificates:
            if certificate.expiry_time - datetime.now(UTC) < EXPIRY_WARNING_INTERVAL:
                logger.warning("%s; see `guildhall certificate renew`", certificate.describe_expiry())
        # The timeout repeats the warnings in a process whose expired certificate etcd refuses.
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(REPORT_INTERVAL_SECONDS):
                await _publish_report(config, tracker, certificates)
                await asyncio.Future()


async def _publish_report(
    config: ServiceConfig, tracker: ConfigurationTracker, certificates: list[CertificateExpiry]
) -> None:
    """Retry until the ledger is initialized and available."""
    key = REPORT_PREFIX + config.name
    write = Put(key, msgspec.json.encode(CertificateReport(datetime.now(UTC), certificates)))
    while True:
        store = EtcdClient(tracker.topology, config.tls)
        try:
            with contextlib.suppress(GuildhallError):
                result = await store.run_transaction([], [Get(keys.HEAD), Get(key)])
                keys.get_required(result, keys.HEAD)
                revision = result.values[key].mod_revision if key in result.values else 0
                await store.run_transaction([RevisionCondition(key, revision)], [write])
                return
        finally:
            await store.close()
        await asyncio.sleep(RETRY_SECONDS)
