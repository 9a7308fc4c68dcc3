"""Everything that a release stored opens whole. tests/e2e/test_upgrade.py runs their clusters."""

import asyncio
import functools
import itertools
import os
from unittest.mock import AsyncMock

import msgspec
import numpy as np
import pytest

from guildhall.accounting.audit.exports import audit_export
from guildhall.accounting.control.events import PolicyChanged
from guildhall.accounting.control.state import apply_events
from guildhall.accounting.entries import Reason, Status, decode_entries
from guildhall.accounting.export_format import StepFrame, read_export
from guildhall.accounting.manifest import ModelSpec, TrainingPolicy
from guildhall.accounting.records import compute_sha256, decode_record
from guildhall.accounting.steps.verification import verify_entries
from guildhall.cluster.inventory import Inventory
from guildhall.cluster.spec import CooperativeSpec
from guildhall.config import (
    AgentConfig,
    ApiConfig,
    FileSource,
    LedgerConfig,
    OrchestratorConfig,
    SyntheticSource,
    WorkerConfig,
    load_config,
)
from guildhall.data.batch import decode_batch, encode_batch
from guildhall.data.index.catalog import Catalog
from guildhall.data.sources import open_dataset
from guildhall.data.synthetic import SYNTHETIC_TASKS
from guildhall.data.tokenizer import HashingTokenizer
from guildhall.errors import IntegrityError
from guildhall.formats import indexes, migrations
from guildhall.formats.events import decode_stored_event
from guildhall.formats.weights import decode_checkpoint, decode_weights
from guildhall.learning.planner import get_sample_indexes
from guildhall.ledger.control.metadata import MetadataStore
from guildhall.ledger.etcd.supervisor.bootstrap import read_bootstrap
from guildhall.ledger.maintenance.restore import restore_replica
from guildhall.ledger.store.layout import get_segment_index
from guildhall.ledger.store.state import advance_state
from guildhall.ledger.store.step_store import StepStore
from guildhall.member.node_data import find_recorded_dataset
from guildhall.member.profile_file import read_draft
from guildhall.models.prediction import Predictor
from guildhall.testing.memory_store import MemoryStore
from tests.support.released import (
    RELEASE_0_1,
    RELEASE_0_2,
    RELEASE_0_3,
    RELEASE_0_4,
    RELEASE_0_5,
    RELEASES,
    assert_released_values,
)

EVENT_TYPE_COUNTS = {RELEASE_0_1: 14, RELEASE_0_2: 23, RELEASE_0_3: 24, RELEASE_0_4: 24, RELEASE_0_5: 25}
ASSET_COUNTS = {RELEASE_0_1: 4, RELEASE_0_2: 10, RELEASE_0_3: 10, RELEASE_0_4: 10, RELEASE_0_5: 12}
# The step of a model change has no fingerprints.
MODEL_CHANGE_COUNTS = {RELEASE_0_1: 0, RELEASE_0_2: 1, RELEASE_0_3: 1, RELEASE_0_4: 1, RELEASE_0_5: 1}

# A direct parameter would replace the release fixture without finalizing it, so that directory and records
# could keep the files of the other release.
only_release_0_1 = pytest.mark.parametrize("release", [RELEASE_0_1], ids=str, indirect=True)
only_release_0_2 = pytest.mark.parametrize("release", [RELEASE_0_2], ids=str, indirect=True)


@pytest.fixture(scope="module", params=RELEASES, ids=str)
def release(request):
    return request.param


@pytest.fixture(scope="module")
def directory(release, tmp_path_factory):
    directory = tmp_path_factory.mktemp("released")
    release.extract_files(directory)
    return directory


@pytest.fixture(scope="module")
def records(directory):
    frames = [frame for frame in read_export(directory / "ledger.export") if isinstance(frame, StepFrame)]
    return {record.step: record for record in (decode_record(frame.record) for frame in frames)}


def test_replica_store_replays_to_its_snapshots_and_has_every_file(release, directory):
    store = StepStore(directory / "cluster/data/ledger-0")
    state = None
    for segment_index in range(3):
        for record in store.read_segment(segment_index):
            state = advance_state(state, record)
            weights = decode_weights(store.read_blob(state.record, "weights"))
            if state.record.checkpoint_sha256:
                checkpoint = decode_checkpoint(store.read_blob(state.record, "checkpoint"))
                assert checkpoint.second_moment.shape == weights.shape
        if segment_index < 2:
            snapshot = store.read_snapshot(segment_index)
            assert (snapshot.head, snapshot.control) == (state.head, state.control)
            assert snapshot.totals.balances == state.totals.balances
            assert release.format_version < 3 or snapshot.progress == state.progress

    assert state.model_version == release.model_version
    for member_id, totals in release.expected["balances"]["balances"].items():
        member_index = state.control.members[member_id].index
        assert state.totals.balances.get_totals(member_index) == (totals["credit"], totals["penalty"])
    assert len(state.assets) == ASSET_COUNTS[release]
    for sha256 in state.assets:
        assert compute_sha256(encode_batch(decode_batch(store.read_asset(sha256)))) == sha256


def test_entries_have_the_released_value_in_every_column(release, records):
    member_ids = [member["member_id"] for member in release.expected["members"]]
    for kind, expected in release.expected["entries"].items():
        assert_released_entry(records[expected["step"]], member_ids, kind, expected)


def assert_released_entry(record, member_ids, kind, expected):
    entries = decode_entries(record.entries)
    [entry] = entries[entries["member_index"] == member_ids.index(expected["member_id"])]

    assert Status(entry["status"]).name.lower() == expected["status"]
    assert Reason(entry["reason"]).name.lower() == (expected["reason"] or "none")
    for name in ("profile_version", "score", "fingerprint", "rule_index", "measurement"):
        assert np.all(entry[name] == (expected[name] or 0)), name
    assert entry["discount"] == expected.get("discount", 0)
    assert np.all(entry["skill_gains"] == (expected.get("skill_gains") or 0))
    for visit in expected["path"]:
        assert entry["excluded_count"] == visit.get("excluded_count", 0)
        assert record.workers[entry["worker_index"]] == visit["worker"]
        assert kind.endswith(f"lag-{entry['lag']}")
        for name in ("node_index", "sample_start", "sample_count", "attempt"):
            assert entry[name] == visit[name], name


def test_records_have_every_type_of_event(release, records):
    event_types = {type(event.change) for record in records.values() for event in record.events}
    assert len(event_types) == EVENT_TYPE_COUNTS[release]


@pytest.mark.parametrize("name", ["ledger.export", "credit.export"])
def test_export_passes_the_audit_and_reproduces_the_month_to_the_cent(release, directory, name):
    report = audit_export(directory / name)

    assert report.head.model_version == release.model_version
    step_count = release.model_version - MODEL_CHANGE_COUNTS[release]
    assert report.fingerprinted_step_count == (step_count if name == "ledger.export" else 0)
    assert_released_values(list(report.settlements.values()), [release.expected["settlement"]])
    assert_released_values(list(report.payouts.values()), release.expected["payouts"])


def test_backup_restores_every_model_version(release, directory, tmp_path):
    head, lost_versions, *_ = restore_replica(directory / "backup", tmp_path)
    assert (head.model_version, lost_versions) == (release.model_version, [])


def test_restored_backup_suspends_members_tokens_and_payments(release, directory, tmp_path):
    restore_replica(directory / "backup", tmp_path)
    store = StepStore(tmp_path)
    segments = map(store.read_segment, range(get_segment_index(release.model_version) + 1))
    state = functools.reduce(advance_state, itertools.chain(*segments), None)
    key_values = read_bootstrap(tmp_path / "etcd/bootstrap").key_values
    metadata = MetadataStore(MemoryStore(key_values), AsyncMock(return_value=state.control))
    control = asyncio.run(metadata.read_view()).control
    assert state.control.tokens and not control.tokens
    assert all(member.withholding_reason for member in control.members.values())
    assert control.restore.needs_reconciliation


def test_model_export_predicts_the_same_probabilities(release, directory):
    prediction = Predictor(directory / "model").classify_text("it was great", "sentiment")
    assert prediction.probabilities == pytest.approx(
        release.expected["prediction"]["probabilities"], abs=1e-5
    )


def test_profile_file_has_the_same_rules(release, directory):
    draft = read_draft(directory / "profile.toml")
    assert draft.base_version == release.expected["profiles"]["gain"]["version"]
    assert_released_values(draft.rules, release.expected["profiles"]["gain"]["rules"])


@pytest.mark.parametrize(
    ("name", "config_type"),
    [
        ("ledger-0", LedgerConfig),
        ("orchestrator-0", OrchestratorConfig),
        ("worker-0", WorkerConfig),
        ("api-0", ApiConfig),
        ("open-node-0", AgentConfig),
    ],
)
def test_configuration_loads(directory, name, config_type):
    assert load_config(directory / f"cluster/config/{name}.toml", config_type).name == name


def test_example_cooperative_file_and_inventory_load(release):
    assert load_config(release.directory / "cooperative.toml", CooperativeSpec).members
    assert load_config(release.directory / "inventory.toml", Inventory).hosts


def replace_indexed_path(catalog_file, path):
    """A version 2 index names its one file by the absolute path at which the fixture was written."""
    data = catalog_file.read_bytes()
    commits = [commit for commit, _ in indexes.decode_commits(data[indexes.GENERATION_BYTES :])]
    for commit in commits:
        for file_index, state in commit.files.items():
            commit.files[file_index] = msgspec.structs.replace(state, path=bytes(path))
    catalog_file.write_bytes(data[: indexes.GENERATION_BYTES] + b"".join(map(indexes.encode_commit, commits)))


@pytest.fixture
def node_config(release, tmp_path):
    """The configuration of a node whose data_directory has an index of the release."""
    directory = tmp_path / "released"
    directory.mkdir()
    release.extract_files(directory)
    source = FileSource(paths=(directory / "open.jsonl",))
    [index_directory] = filter(os.path.isdir, (directory / "index").iterdir())
    config = load_config(directory / "cluster/config/open-node-0.toml", AgentConfig)
    # The name of an index depends on the path of its source.
    if release is RELEASE_0_1:
        name = compute_sha256(bytes(source.paths[0]))
    else:
        name = Catalog(source.paths, config.model, tmp_path / "empty").directory.name
        replace_indexed_path(index_directory / indexes.CATALOG_FILE, source.paths[0])
    index_directory.rename(directory / "index" / name)
    return msgspec.structs.replace(config, data=source, data_directory=directory / "index")


def test_released_dataset_is_found_after_an_append_with_and_without_its_index(release, node_config, tmp_path):
    node = release.expected["members"][0]["nodes"]["open-node-0"]
    with node_config.data.paths[0].open("a") as file:
        file.write('{"text": "appended", "task": "sentiment", "label": "positive"}\n')

    old, new = (
        find_recorded_dataset(config, node["sample_count"], node["dataset_digest"])
        for config in (node_config, msgspec.structs.replace(node_config, data_directory=tmp_path / "new"))
    )

    assert encode_batch(old.read_batch(np.arange(100))) == encode_batch(new.read_batch(np.arange(100)))


@only_release_0_2
def test_version_2_index_is_read(node_config):
    assert Catalog(node_config.data.paths, node_config.model, node_config.data_directory).sample_count == 100


@only_release_0_1
def test_training_does_not_read_a_version_1_index(node_config):
    [index_path] = node_config.data_directory.glob("*/*.index")
    # Like an index of a file whose rows a quote joined: too few records, each with a valid checksum.
    index_path.write_bytes(index_path.read_bytes()[2 * node_config.model.sequence_length + 16 :])

    assert open_dataset(node_config.data, node_config.model, node_config.data_directory).sample_count == 100


def test_sample_permutation_is_unchanged(release):
    for arguments, expected in release.expected["permutations"]:
        assert get_sample_indexes(*arguments).tolist() == expected


def test_hashing_tokenizer_is_unchanged(release):
    tokenizer = HashingTokenizer(8192, 16)
    assert {text: tokenizer.encode_text(text) for text in release.expected["tokens"]} == release.expected[
        "tokens"
    ]


def test_synthetic_samples_are_unchanged(release, tmp_path):
    dataset = open_dataset(
        SyntheticSource(seed=5, sample_count=1000), ModelSpec(tasks=SYNTHETIC_TASKS), tmp_path
    )
    batch = dataset.read_batch(get_sample_indexes(0, 0, 1000, 0, 2))

    assert dataset.digest == release.expected["synthetic_digest"]
    for name, expected in release.expected["synthetic_samples"].items():
        assert getattr(batch, name).tolist() == expected


@pytest.mark.parametrize("release", [RELEASE_0_1, RELEASE_0_2], ids=str, indirect=True)
def test_released_policies_do_not_pause_on_convergence(directory):
    store = StepStore(directory / "backup")
    changes = [
        event.change
        for data in store.read_segment(1) + store.read_segment(0)
        for event in decode_record(data).events
    ]
    policies = [change.policy for change in changes if hasattr(change, "policy")]
    policies.append(store.read_latest_snapshot().control.policy)

    assert len(policies) > 1 and not any(policy.pause_on_convergence for policy in policies)


@pytest.mark.parametrize(("format_version", "is_pause_expected"), [(1, False), (2, False), (3, True)])
def test_pending_policy_of_a_release_does_not_pause_on_convergence(format_version, is_pause_expected):
    data = msgspec.msgpack.encode(["", {"type": "PolicyChanged", "policy": {}}, 0, format_version])

    _, change, _ = decode_stored_event(data, tuple[str, PolicyChanged, int])

    assert change.policy.pause_on_convergence == is_pause_expected


@pytest.mark.parametrize("release", [RELEASE_0_4], ids=str, indirect=True)
def test_released_policies_stay_lossless(directory, records):
    header = next(read_export(directory / "ledger.export"))
    snapshot = StepStore(directory / "backup").read_latest_snapshot()
    for events in header.pending_events, [event for record in records.values() for event in record.events]:
        policies = [event.change.policy for event in events if hasattr(event.change, "policy")]
        assert (
            {policy.visit_codec for policy in policies}
            == {snapshot.control.policy.visit_codec}
            == {"float32"}
        )


def test_policy_migration_lists_every_added_and_removed_field():
    released_fields = set(RELEASE_0_1.expected["policy"])
    current_fields = set(TrainingPolicy.__struct_fields__)
    assert set(migrations.POLICY_MIGRATION.added) == current_fields - released_fields
    assert set(migrations.POLICY_MIGRATION.removed) == released_fields - current_fields


@only_release_0_1
@pytest.mark.parametrize(("format_version", "expected_max_quota"), [(1, 77), (2, TrainingPolicy().max_quota)])
def test_only_a_version_1_policy_gets_the_values_of_the_migration(
    directory, monkeypatch, format_version, expected_max_quota
):
    [genesis] = StepStore(directory / "backup").read_segment(0)
    fields = msgspec.msgpack.decode(genesis) | {"format_version": format_version}
    fields["events"][0]["change"]["policy"] = {}
    monkeypatch.setattr(migrations, "POLICY_MIGRATION", migrations.Migration(added={"max_quota": 77}))

    assert (
        decode_record(msgspec.msgpack.encode(fields)).events[0].change.policy.max_quota == expected_max_quota
    )


def verify_released_steps(directory, max_staleness, staleness):
    """Return the final control state. The arguments replace the nonzero values in the stored records."""
    store = StepStore(directory / "cluster/data/ledger-0")
    control = None
    for data in itertools.chain(*map(store.read_segment, range(3))):
        fields = msgspec.msgpack.decode(data)
        fields["staleness"] = fields["staleness"] and staleness
        for policy in filter(None, (event["change"].get("policy") for event in fields["events"])):
            policy["max_staleness"] = policy["max_staleness"] and max_staleness
        record = decode_record(msgspec.msgpack.encode(fields))
        control = apply_events(control, record.events)
        verify_entries(record, decode_entries(record.entries), control)
    return control


@only_release_0_1
def test_max_staleness_2_migrates_to_1_and_its_steps_verify(directory):
    assert verify_released_steps(directory, max_staleness=2, staleness=2).policy.max_staleness == 1


@only_release_0_1
@pytest.mark.parametrize(("max_staleness", "staleness"), [(0, 1), (2, 3)])
def test_released_step_beyond_max_staleness_is_refused(directory, max_staleness, staleness):
    with pytest.raises(IntegrityError, match=f"{staleness=}; {max_staleness=}"):
        verify_released_steps(directory, max_staleness, staleness)


@only_release_0_1
def test_removed_key_is_accepted_in_a_version_1_configuration(directory, tmp_path, monkeypatch):
    text = (directory / "cluster/config/ledger-0.toml").read_text()
    path = tmp_path / "ledger.toml"
    path.write_text(text.replace("[topology]\n", "[topology]\nremoved_key = 1\n"))
    assert "removed_key" in path.read_text()
    monkeypatch.setitem(
        migrations.CONFIG_MIGRATIONS, "topology", migrations.Migration(removed=("removed_key",))
    )

    assert len(load_config(path, LedgerConfig).topology.replicas) == 3
