"""A ledger without processes: the production metadata code over a FaultyStore, with random updates."""

import random
from types import SimpleNamespace

import numpy as np

from guildhall.accounting.audit.exports import audit_export
from guildhall.accounting.control import events
from guildhall.accounting.control.state import apply_events
from guildhall.accounting.entries import Reason, Status, create_entries, decode_entries, encode_entries
from guildhall.accounting.manifest import Manifest, ModelSpec, Task, TrainingPolicy
from guildhall.accounting.pay.month_totals import Boundary
from guildhall.accounting.profiles import DenyAll
from guildhall.accounting.records import Head, StepRecord, compute_sha256, create_head, encode_record
from guildhall.accounting.steps.fingerprints import Fingerprinter
from guildhall.accounting.steps.progress import Progress
from guildhall.accounting.steps.validation_draw import create_draw
from guildhall.errors import ExpiredError, FencedError
from guildhall.formats.weights import decode_weights, encode_weights
from guildhall.ledger.control.control_log import add_initial_changes
from guildhall.ledger.control.metadata import MetadataStore
from guildhall.ledger.export import stream_export
from guildhall.ledger.keyspace import keys
from guildhall.ledger.months.treasury import Treasury
from guildhall.ledger.training.leadership import Leadership
from tests.support.faulty_store import FaultyStore, retry_until_available

FIRST_MONTH = "2027-01"
MEMBER_IDS = ("cedar", "alder", "birch")
PARAMETER_COUNT = 512
PARAMETER_SHAPES = {"weight": (PARAMETER_COUNT,)}
FINGERPRINTER = Fingerprinter(7, PARAMETER_COUNT)
VALIDATION_SET = b"validation set"


def _has_majority(names):
    """MemoryReplicas has three clocks, and its writes return no acknowledgements."""
    return names == {} or len(names) >= 2


class VersionTracker:
    """Follows the configuration's version, and accepts a write without acknowledgements."""

    configuration = SimpleNamespace(version=0, has_majority=_has_majority)

    def update_configuration(self, configuration):
        self.configuration = SimpleNamespace(version=configuration.version, has_majority=_has_majority)


class MemoryReplicas:
    """Answers the reads of ReplicaClient from lists that are indexed by model version."""

    def __init__(self):
        self.records, self.weights, self.clock_times = [], [], []
        self.control_load_count = 0
        self.assets = {}
        self.tracker = VersionTracker()

    async def get_control_state(self, head, version=None):
        self.control_load_count += 1
        return (await self.get_state(head, head.model_version if version is None else version)).control

    async def get_progress(self, head):
        return Progress()

    async def get_pay_rules(self, head, version):
        return (await self.get_state(head, version)).control.pay_rules

    async def get_balances(self, head, version):
        return (await self.get_totals(head, version)).balances

    async def get_totals(self, head, version):
        assert version <= head.model_version
        boundary = Boundary.create_empty()
        for record in self.records[1 : version + 1]:
            boundary = boundary.add_entries(decode_entries(record.entries), record.batch_size)
        return boundary

    async def get_state(self, head, version):
        assert version <= head.model_version
        control = apply_events(
            None, [event for record in self.records[: version + 1] for event in record.events]
        )
        return SimpleNamespace(model_version=version, control=control, progress=Progress(), past_retention=())

    async def get_records(self, head, start_step, end_step):
        return [encode_record(record) for record in self.records[start_step + 1 : end_step + 1][:3]]

    async def get_weights(self, head, version):
        if self.weights[version] is None:
            raise ExpiredError(f"version={version} was removed")
        return self.weights[version]

    async def put_settlement(self, data):
        self.assets[compute_sha256(data)] = data
        return {}

    async def get_asset(self, sha256):
        return self.assets.get(sha256, VALIDATION_SET)

    async def get_statuses(self):
        return {
            f"ledger-{index}": None if clock_time is None else SimpleNamespace(clock_time=clock_time)
            for index, clock_time in enumerate(self.clock_times)
        }


class MemoryLedger:
    """Has the attributes of LedgerClient, and acts as the orchestrator with one step in flight."""

    def __init__(self, seed=0, time_zone="UTC", currency="USD"):
        self._random = np.random.default_rng(seed)
        self.replicas = MemoryReplicas()
        self.epoch, self.head = 0, Head(-1, "", 0)
        log = _create_genesis_events(time_zone, currency)
        self.control = apply_events(None, log)
        self.head = self._store_step(0, log, create_entries(0), self._create_vector(0.1))
        self.connect_store(FaultyStore(keys.create_initial_keys(self.head, FIRST_MONTH), seed))

    def create_metadata(self, store=None):
        return MetadataStore(store or self.store, self.replicas.get_control_state)

    def create_treasury(self, store=None):
        return Treasury(store or self.store, self.create_metadata(store), self.replicas)

    async def restore_from_dump(self):
        key_values = keys.create_restored_keys(await self.metadata.dump_keys())
        self.connect_store(FaultyStore(add_initial_changes(key_values, [events.LedgerRestored()])))
        await self.start_epoch()

    async def start_epoch(self):
        async def acquire_epoch():
            try:
                return await self.leadership.acquire_epoch(await self.leadership.read_leader())
            except FencedError:  # An earlier election with an unknown outcome took effect.
                return await acquire_epoch()

        self.epoch, head = await retry_until_available(acquire_epoch)
        assert head == self.head

    async def commit_step(self, scores=None):
        """Commit a step with scores by member_id; the default is random scores of both signs."""
        if self.epoch == 0:
            await self.start_epoch()
        revision, log = await retry_until_available(
            self.leadership.begin_step, self.epoch, self.head.model_version, self.control.sequence
        )
        self.control = apply_events(self.control, log)
        head = self._store_step(revision, log, *self._compute_step(scores))
        await retry_until_available(self.leadership.commit_steps, self.epoch, self.head, head, {})
        self.head = head
        return self.replicas.records[-1]

    def connect_store(self, store):
        self.store = store
        self.metadata = self.create_metadata()
        self.treasury = self.create_treasury()
        self.leadership = Leadership(store, "orchestrator-0")

    def _create_vector(self, scale):
        return self._random.normal(0, scale, PARAMETER_COUNT).astype(np.float32)

    def _compute_step(self, scores):
        members = self.control.list_enrolled_members()
        entries, total_update = create_entries(len(members)), np.zeros(PARAMETER_COUNT, np.float32)
        for member, entry in zip(members, entries, strict=True):
            entry["member_index"], entry["profile_version"] = member.index, member.profile.version
            if member.withholding_reason:
                entry["reason"] = member.withholding_reason
            elif member.profile.rules == (DenyAll(),):
                entry["status"], entry["reason"] = Status.VETOED, Reason.DENY_ALL
            elif not member.nodes:
                entry["reason"] = Reason.NO_DATA
            else:
                update = self._create_vector(1e-4)
                total_update += update
                entry["status"], entry["sample_count"] = Status.APPLIED, 2
                entry["update_norm"] = np.linalg.norm(update)
                entry["node_index"] = member.nodes["node"].index
                entry["fingerprint"] = FINGERPRINTER.compute_fingerprint(update)
                random_score = self._random.integers(-300, 1000)
                entry["score"] = random_score if scores is None else scores.get(member.member_id, 0)
        return entries, decode_weights(self.replicas.weights[-1]) + total_update

    def _store_step(self, begin_revision, log, entries, weights):
        encoded_weights = encode_weights(weights, PARAMETER_SHAPES)
        record = StepRecord(
            step=self.head.model_version,
            parent_hash=self.head.hash,
            epoch=self.epoch,
            begin_revision=begin_revision,
            control_sequence=self.control.sequence,
            events=log,
            timestamp=0.0,
            batch_size=6,
            learning_rate=0.003,
            scoring=self.control.policy.scoring,
            validation_set=self.control.validation_set,
            validation_draw=create_draw(self.control, random.Random(begin_revision)),
            validation_loss=1.0,
            weights_sha256=compute_sha256(encoded_weights),
            checkpoint_sha256=None,
            workers=("worker-0",),
            entries=encode_entries(entries),
        )
        self.replicas.records.append(record)
        self.replicas.weights.append(encoded_weights)
        return create_head(record, encode_record(record))


def _create_genesis_events(time_zone, currency):
    manifest = Manifest(
        name="test",
        model=ModelSpec(tasks=(Task("task", ("no", "yes")),)),
        model_digest="",
        parameter_shapes=PARAMETER_SHAPES,
        seed=7,
        first_month=FIRST_MONTH,
        time_zone=time_zone,
        currency=currency,
    )
    changes = [events.CooperativeCreated(manifest, TrainingPolicy(), compute_sha256(VALIDATION_SET))]
    for member_id in MEMBER_IDS:
        changes += [events.MemberAdmitted(member_id), events.NodeEnrolled(member_id, "node", ("1",))]
    return tuple(events.Event(sequence, change) for sequence, change in enumerate(changes, 1))


async def audit_ledger(ledger, path):
    path.write_bytes(b"".join([chunk async for chunk in stream_export(ledger)]))
    return audit_export(path)
