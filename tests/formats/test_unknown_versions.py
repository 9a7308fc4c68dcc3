"""Data of a later release is refused with both versions named, and is never treated as damage."""

import asyncio
import contextlib
import zlib

import msgspec
import numpy as np
import pytest
import safetensors.numpy

from guildhall.accounting.audit.exports import audit_export
from guildhall.accounting.entries import decode_entries
from guildhall.accounting.records import decode_record, decode_record_header
from guildhall.accounting.steps.balances import decode_balances
from guildhall.cluster.admin import AdminDirectory
from guildhall.cluster.layout import HostLayout
from guildhall.cluster.seeding import seed_replicas
from guildhall.config import AgentConfig, load_config
from guildhall.data.batch import decode_batch
from guildhall.data.sources import open_dataset
from guildhall.errors import UnsupportedFormatError
from guildhall.formats.events import decode_stored_event
from guildhall.formats.frames import encode_frames, find_intact_frames
from guildhall.formats.versions import REPLICA_DIRECTORY_FORMAT
from guildhall.formats.weights import decode_checkpoint
from guildhall.ledger.control.metadata import MetadataStore
from guildhall.ledger.etcd.client.checksums import append_checksum
from guildhall.ledger.etcd.supervisor.storage import MemberStorage
from guildhall.ledger.keyspace import keys
from guildhall.ledger.maintenance.backup import create_backup
from guildhall.ledger.maintenance.restore import restore_replica
from guildhall.ledger.replica.core import ReplicaCore
from guildhall.ledger.replica.history import History
from guildhall.ledger.replica.repair import Repairer
from guildhall.ledger.replica.scrubber import scrub_store
from guildhall.ledger.store.state import decode_snapshot
from guildhall.ledger.store.step_store import StepStore
from guildhall.ledger.training.leadership import Leader, Leadership
from guildhall.ledger.upgrade import upgrade_data_directory
from guildhall.member.profile_file import read_draft
from guildhall.models.export import read_model_export
from guildhall.testing.memory_store import MemoryStore
from tests.support.released import RELEASE_0_1, read_files

# It shares no other field with today's formats.
LATER_FIELDS = {"format_version": 9}
LATER_DOCUMENT = msgspec.msgpack.encode(LATER_FIELDS)
REPLICA_DIRECTORY = "cluster/data/ledger-0"
OPEN_RECORDS_FILE = "store/segments/00000002/records"


@contextlib.contextmanager
def expect_refusal(
    directory, pattern=r"format_version=9, but this release reads up to format_version=[1-6];"
):
    files = read_files(directory)
    with pytest.raises(UnsupportedFormatError, match=pattern):
        yield
    assert read_files(directory) == files


@pytest.fixture
def replica_directory(tmp_path):
    RELEASE_0_1.extract_files(tmp_path, f"{REPLICA_DIRECTORY}/store", f"{REPLICA_DIRECTORY}/etcd/promise")
    return tmp_path / REPLICA_DIRECTORY


@pytest.mark.parametrize(
    ("decode", "data"),
    [
        (decode_record, LATER_DOCUMENT),
        (decode_record_header, LATER_DOCUMENT),
        (decode_snapshot, [zlib.compress(LATER_DOCUMENT)]),
        (decode_entries, b"GHE\x09"),
        (decode_balances, b"GHBAL009x"),
        (decode_batch, safetensors.numpy.save({"format_version": np.int32([9])})),
        (decode_checkpoint, safetensors.numpy.save({"other": np.zeros(1)}, {"format_version": "9"})),
        (lambda data: decode_stored_event(data, tuple), msgspec.msgpack.encode(["id", {}, 0, 9])),
    ],
    ids=["record", "header", "snapshot", "entries", "balances", "batch", "checkpoint", "event"],
)
def test_decoder_names_both_versions(tmp_path, decode, data):
    with expect_refusal(tmp_path):
        decode(data)


@pytest.mark.parametrize(
    "suffix",
    [encode_frames([LATER_DOCUMENT]), b"damage" + encode_frames([LATER_DOCUMENT]), b"GHL9 another layout"],
    ids=["record", "record after damage", "frame"],
)
def test_replica_neither_starts_on_nor_truncates_later_records(replica_directory, suffix):
    store = StepStore(replica_directory)
    core = ReplicaCore(store)
    core.recover_from_storage()
    with (replica_directory / OPEN_RECORDS_FILE).open("ab") as file:
        file.write(suffix)

    with expect_refusal(replica_directory):
        upgrade_data_directory(replica_directory)
    with expect_refusal(replica_directory):
        core.synchronize_open_segments()


def test_intact_record_with_an_unknown_event_is_not_damage(replica_directory):
    path = replica_directory / OPEN_RECORDS_FILE
    *records, last_record = find_intact_frames(path.read_bytes())
    events = [{"sequence": 99, "change": {"type": "LaterChange"}}]
    records.append(msgspec.msgpack.encode(msgspec.msgpack.decode(last_record) | {"events": events}))
    path.write_bytes(encode_frames(records))

    with expect_refusal(replica_directory, "LaterChange"):
        upgrade_data_directory(replica_directory)


def test_changed_magic_number_before_intact_frames_is_damage(replica_directory):
    path = replica_directory / OPEN_RECORDS_FILE
    path.write_bytes(path.read_bytes().replace(b"GHL1", b"GHL9", 1))
    upgrade_data_directory(replica_directory)
    assert StepStore(replica_directory).read_segment(2) == []


@pytest.mark.parametrize(
    ("name", "content"),
    [
        ("etcd/promise.v1", append_checksum("promise.v1", msgspec.json.encode(LATER_FIELDS))),
        ("etcd/bootstrap", append_checksum("bootstrap", LATER_DOCUMENT)),
        ("store/segments/00000001/snapshot", encode_frames([zlib.compress(LATER_DOCUMENT)])),
    ],
    ids=["directory", "bootstrap", "snapshot"],
)
def test_replica_does_not_start_on_a_later_file(replica_directory, name, content):
    (replica_directory / name).write_bytes(content)
    with expect_refusal(replica_directory):
        upgrade_data_directory(replica_directory)


def test_upgraded_directory_keeps_its_promise_in_a_form_on_which_the_first_release_exits(replica_directory):
    def parse_promise_as_released():
        return int((replica_directory / "etcd/promise.v1").read_bytes()[:-5])

    generation = parse_promise_as_released()
    upgrade_data_directory(replica_directory)

    assert MemberStorage(replica_directory).read_promise() == generation > 0
    with pytest.raises(ValueError, match=f'"format_version":{REPLICA_DIRECTORY_FORMAT.version}'):
        parse_promise_as_released()


@pytest.mark.parametrize(
    ("name", "body"),
    [("records", LATER_DOCUMENT), ("snapshot", zlib.compress(LATER_DOCUMENT))],
    ids=["records", "snapshot"],
)
def test_scrub_and_repair_leave_a_later_sealed_segment_unchanged(replica_directory, name, body):
    class Peers:
        async def get_records(self, *_):
            return peer_records

    async def scrub_and_repair():
        with contextlib.suppress(UnsupportedFormatError):
            await scrub_store(history)
        history.repairs.damaged_segments.add(1)
        await Repairer(history, None, Peers()).repair_segments()

    store = StepStore(replica_directory)
    history = History(ReplicaCore(store), store)
    history.core.recover_from_storage()
    peer_records = store.read_segment(1)
    segment_directory = replica_directory / "store/segments/00000001"
    (segment_directory / name).write_bytes(encode_frames([body]))

    with expect_refusal(segment_directory):
        asyncio.run(scrub_and_repair())


def test_later_backup_is_neither_restored_nor_updated(tmp_path):
    RELEASE_0_1.extract_files(tmp_path, "backup")
    (tmp_path / "backup/manifest").write_bytes(encode_frames([LATER_DOCUMENT]))

    with expect_refusal(tmp_path):
        restore_replica(tmp_path / "backup", tmp_path / "replica")
    with expect_refusal(tmp_path):
        asyncio.run(create_backup(None, None, tmp_path / "backup"))


def test_no_process_writes_to_etcd_under_a_later_head(tmp_path):
    store = MemoryStore({keys.EPOCH: keys.encode_number(0), keys.HEAD: msgspec.json.encode(LATER_FIELDS)})
    read_all = [keys.create_prefix_read(keys.PREFIX)]
    initial = store.execute_transaction([], read_all)
    metadata = MetadataStore(store, None)

    for operation in (
        Leadership(store, "orchestrator-0").acquire_epoch(Leader(0)),
        metadata.register_replica("ledger-0"),
        metadata.read_view(),
        metadata.dump_keys(),
    ):
        with expect_refusal(tmp_path):
            asyncio.run(operation)
    assert store.execute_transaction([], read_all) == initial


@pytest.mark.parametrize(
    ("name", "read_file"),
    [
        ("cluster/host.toml", lambda path: HostLayout(path.parent)),
        ("cluster/admin/deployment.toml", lambda path: AdminDirectory(path.parent)),
        ("cluster/config/open-node-0.toml", lambda path: load_config(path, AgentConfig)),
        ("model/model.toml", lambda path: read_model_export(path.parent)),
        ("profile.toml", read_draft),
    ],
)
def test_later_toml_file_is_refused(tmp_path, name, read_file):
    RELEASE_0_1.extract_files(tmp_path, name)
    (tmp_path / name).write_text("later_key = true\nformat_version = 9\n")
    with expect_refusal(tmp_path):
        read_file(tmp_path / name)


def test_later_genesis_file_is_refused(tmp_path):
    RELEASE_0_1.extract_files(tmp_path, "cluster/host.toml")
    host = HostLayout(tmp_path / "cluster")
    host.genesis_file.write_bytes(LATER_DOCUMENT)
    with expect_refusal(tmp_path):
        seed_replicas(host)


def test_later_export_is_refused(tmp_path):
    (tmp_path / "ledger.export").write_bytes(b"guildhall export 9\n")
    with expect_refusal(tmp_path):
        audit_export(tmp_path / "ledger.export")


def test_later_dataset_index_is_not_replaced(tmp_path):
    RELEASE_0_1.extract_files(tmp_path, "open.jsonl", "cluster/config/open-node-0.toml")
    config = load_config(tmp_path / "cluster/config/open-node-0.toml", AgentConfig)
    open_dataset(config.data, config.model, tmp_path / "index")
    [marker] = tmp_path.glob("index/*/format-version-*")
    marker.rename(marker.with_name("format-version-9"))
    with expect_refusal(marker.parent):
        open_dataset(config.data, config.model, tmp_path / "index")
