"""Checks safety at the instant of each etcd write, each request to a node and each client response."""

from collections.abc import Callable, Mapping
from fractions import Fraction

import numpy as np

from guildhall.accounting.audit.pay_audit import PayAuditor
from guildhall.accounting.control.events import Event
from guildhall.accounting.control.state import apply_events
from guildhall.accounting.entries import decode_entries
from guildhall.accounting.pay.settlement import Settlement
from guildhall.accounting.records import Head, StepPayload, StepRecord, compute_sha256, decode_record
from guildhall.accounting.steps.balances import Balances
from guildhall.config.cluster import ClusterConfiguration
from guildhall.errors import IntegrityError
from guildhall.formats.weights import Vector
from guildhall.ledger.keyspace import keys
from guildhall.ledger.keyspace.configuration import CONFIGURATION_READ, decode_configuration
from guildhall.testing.checks.reference_weights import ReferenceStep, compute_reference_weights
from guildhall.testing.memory_store import MemoryStore
from guildhall.testing.simulator.custodian import ReleaseLog
from guildhall.testing.simulator.disks import Disk
from guildhall.testing.simulator.loop import ViolationError
from guildhall.testing.simulator.model import FEATURE_COUNT
from guildhall.testing.simulator.occurrences import Occurrence
from guildhall.testing.simulator.reference import StepReplay, check_equal
from guildhall.wire.agent_messages import (
    FirstRequest,
    ForwardRequest,
    InputsMissing,
    LocalRequest,
)
from guildhall.wire.model_messages import ModelDelta, ModelSnapshot
from guildhall.wire.step_messages import Message


class SafetyChecker:
    """Every method raises ViolationError when a guarantee is broken."""

    def __init__(
        self,
        genesis: StepPayload,
        store: MemoryStore,
        disks: Mapping[str, Disk],
        noise_keys: Mapping[int, bytes],
    ) -> None:
        # The committed steps, and their hashes by model version.
        self.records: list[StepRecord] = []
        self.hashes = [compute_sha256(genesis.record)]
        self._reference = StepReplay(genesis, noise_keys)
        self.releases = ReleaseLog()
        self._store = store
        self._disks = disks
        self._configuration = ClusterConfiguration(replicas=(), voters=tuple(disks))
        # Acknowledged events that no committed step embeds yet.
        self._pending_events: list[Event] = []
        self._acknowledged_sequence = 0
        # By epoch and step, the last sequence that had been acknowledged when that attempt began.
        self._begin_sequences: dict[tuple[int, int], int] = {}
        # By replica, the etcd revision at which its disk was last damaged.
        self._damage_revisions: dict[str, int] = {}
        self._settlements: dict[str, Settlement] = {}
        self._settlement_digests: dict[str, keys.SettlementDigest] = {}
        self._control = apply_events(None, decode_record(genesis.record).events)
        self._pay_auditor = PayAuditor(self._control)
        self.occurrences = self._reference.occurrences
        # A model is identified by its encoder's weights. These are all that a worker has computed or loaded.
        self._shared_models: set[bytes] = set()
        # By node index and sample_start, the first epoch that requested the range.
        self._request_epochs: dict[tuple[int, int], int] = {}

    @property
    def model_version(self) -> int:
        return len(self.records)

    def record_damage(self, name: str) -> None:
        self._damage_revisions[name] = self._store.revision

    def record_acknowledgement(self, event: Event) -> None:
        self._acknowledged_sequence = max(self._acknowledged_sequence, event.sequence)
        self._pending_events.append(event)
        self._check_pending_events()

    def record_model(self, weights: Vector) -> None:
        self._shared_models.add(_identify_model(weights))
        # The first bytes of its 8-bit encoding.
        self._shared_models.add((abs(weights[:FEATURE_COUNT]).max() / np.float32(126.5)).tobytes())

    def check_request(self, message: Message) -> None:
        """Anything but a model, such as the content of a reused slot, could be another member's update."""
        if isinstance(message, ForwardRequest | LocalRequest | ModelSnapshot):
            is_rounded = not isinstance(message, ModelSnapshot) and message.codec == "int8"
            if message.weights.tobytes()[: 4 if is_rounded else 4 * FEATURE_COUNT] not in self._shared_models:
                raise ViolationError(f"a {type(message).__name__} has weights that are not a model's")
        if isinstance(message, FirstRequest):
            self._count_request(message)
        elif isinstance(message, ModelDelta | InputsMissing):
            is_delta = isinstance(message, ModelDelta)
            self.occurrences[Occurrence.MODEL_DELTA if is_delta else Occurrence.INPUTS_MISSING] += 1

    def _count_request(self, request: FirstRequest) -> None:
        is_split = isinstance(request, ForwardRequest)
        self.occurrences[Occurrence.SPLIT_VISIT if is_split else Occurrence.LOCAL_VISIT] += 1
        epoch = request.visit.identity.epoch
        if self._request_epochs.setdefault((request.node_index, request.sample_start), epoch) != epoch:
            self.occurrences[Occurrence.RANGE_OF_ABORTED_STEP] += 1

    def check_write(self) -> None:
        values = self._store.values
        last_begun = int(values[keys.EPOCH].value), int(values[keys.NEXT_STEP].value) - 1
        self._begin_sequences.setdefault(last_begun, self._acknowledged_sequence)
        head = keys.decode_head(values[keys.HEAD].value)
        if head.hash != self.hashes[-1]:
            self._check_commit(head)
        self._check_settlement_digests()
        if configuration := decode_configuration(self._store.execute_transaction([], [CONFIGURATION_READ])):
            previous, self._configuration = self._configuration, configuration
            if configuration.voters != previous.voters:
                self._check_new_voters()

    def check_balances(self, min_version: int, head: Head, balances: Balances) -> None:
        """min_version was committed when the read began."""
        if head.model_version < min_version:
            raise ViolationError(f"a read returned {head} after model_version={min_version} was committed")
        check_equal("the hash that a read returned", head.hash, self.hashes[head.model_version])
        for member_id, member in self._reference.members.items():
            scores = self._list_scores(member_id, 0, head.model_version)
            expected = sum(max(0, score) for score in scores), sum(max(0, -score) for score in scores)
            check_equal(f"the balance of {member_id} at {head}", balances.get_totals(member.index), expected)

    def check_settlement(self, settlement: Settlement, min_end_step: int) -> None:
        """The month was open, and so had to include, the steps below min_end_step."""
        month, revenue_cents = settlement.month, settlement.revenue_cents
        check_equal(f"the settlement of {month}", settlement, self._settlements.setdefault(month, settlement))
        if not min_end_step <= settlement.end_step <= self.model_version:
            raise ViolationError(
                f"{settlement} must end between steps {min_end_step} and {self.model_version}"
            )
        earlier_ends = [other.end_step for other in self._settlements.values() if other.month < month]
        check_equal(f"the first step of {month}", settlement.start_step, max(earlier_ends, default=0))
        # Clients settle the months in order, so every earlier one is known.
        months = [self._list_steps(each) for name, each in self._settlements.items() if name <= month]
        rules = self._control.pay_rules
        weights = dict.fromkeys(self._reference.members, 0) | compute_reference_weights(
            settlement,
            list(self._reference.members),
            months,
            (rules and rules.settlement_rule) or "monthly",
            rules.max_rate_percent if rules else None,
            rules,
        )
        total_weight = sum(weights.values())
        paid = sum(settlement.amounts.values()), settlement.unallocated_cents
        check_equal(
            f"the allocation of {month}", paid, (revenue_cents, 0) if total_weight else (0, revenue_cents)
        )
        for member_id, weight in weights.items():
            share = Fraction(revenue_cents * weight, total_weight or 1)
            if abs(settlement.amounts.get(member_id, 0) - share) >= 1:
                raise ViolationError(f"{settlement} is not within a cent of share={share} for {member_id}")

    def is_fully_replicated(self, model_version: int) -> bool:
        """Return whether every voter holds every payload up to model_version."""
        versions = reversed(range(model_version + 1))
        return all(
            self._disks[name].read_payload(version, self.hashes[version])
            for version in versions
            for name in self._configuration.voters
        )

    def _list_scores(self, member_id: str, start_step: int, end_step: int) -> list[int]:
        return [scores.get(member_id, 0) for scores in self._reference.scores[start_step:end_step]]

    def _list_steps(self, settlement: Settlement) -> list[ReferenceStep]:
        records = self.records[settlement.start_step : settlement.end_step]
        return [ReferenceStep(decode_entries(record.entries), record.batch_size) for record in records]

    def _check_discounts(self, record: StepRecord) -> None:
        """The audit derives them from committed steps, but the orchestrator plans ahead and fails over."""
        self._control = apply_events(self._control, record.events)
        try:
            self._pay_auditor.verify_step(record, decode_entries(record.entries), self._control)
        except IntegrityError as error:
            raise ViolationError(str(error)) from error

    def _check_commit(self, head: Head) -> None:
        steps, record_hash = [], head.hash
        for version in range(head.model_version, self.model_version, -1):
            payload = self._read_from_majority(version, record_hash)
            steps.append((record_hash, record := decode_record(payload.record), payload))
            record_hash = record.parent_hash
        check_equal(f"the committed ancestor of {head}", record_hash, self.hashes[-1])
        epoch = int(self._store.values[keys.EPOCH].value)
        for record_hash, record, payload in reversed(steps):
            check_equal(f"the epoch that committed step={record.step}", record.epoch, epoch)
            required_sequence = self._begin_sequences.get((record.epoch, record.step))
            if required_sequence is None or record.control_sequence < required_sequence:
                raise ViolationError(
                    f"step={record.step} of epoch={record.epoch} pins sequence={record.control_sequence}; "
                    f"its begin transaction requires {required_sequence}"
                )
            self._reference.apply_step(record, payload)
            self.releases.check_record(record)
            self._check_discounts(record)
            self.records.append(record)
            self.hashes.append(record_hash)
        self._check_pending_events()

    def _check_new_voters(self) -> None:
        """A replica whose disk was ever damaged counts as a holder, since it may still be copying."""
        self.occurrences[Occurrence.VOTER_CHANGE] += 1
        voters = self._configuration.voters

        def check_holders(subject: str, read_file: Callable[..., object], *arguments: object) -> None:
            holders = [
                name
                for name in voters
                if name in self._damage_revisions or read_file(self._disks[name], *arguments)
            ]
            if 2 * len(holders) <= len(voters):
                raise ViolationError(f"of the new voters {voters}, only {holders} hold {subject}")

        for version, record_hash in enumerate(self.hashes):
            check_holders(f"model_version={version}", Disk.read_payload, version, record_hash)
        for month, digest in self._settlement_digests.items():
            check_holders(f"the settlement of {month}", Disk.has_asset, digest.sha256)

    def _check_settlement_digests(self) -> None:
        stored = self._store.execute_transaction(
            [], [keys.create_prefix_read(keys.SETTLEMENT_DIGESTS)]
        ).values
        digests = keys.decode_settlement_digests({key: each.value for key, each in stored.items()})
        for month, digest in digests.items():
            if month not in self._settlement_digests:
                holders = [name for name, disk in self._disks.items() if disk.has_asset(digest.sha256)]
                self._check_majority(f"the settlement of {month}", holders)
            check_equal(f"the digest of {month}", digest, self._settlement_digests.setdefault(month, digest))

    def _read_from_majority(self, version: int, record_hash: str) -> StepPayload:
        payloads = {name: disk.read_payload(version, record_hash) for name, disk in self._disks.items()}
        self._check_majority(f"model_version={version}", [name for name in payloads if payloads[name]])
        return next(filter(None, payloads.values()))

    def _check_majority(self, subject: str, intact_names: list[str]) -> None:
        holders = [name for name in self._disks if name in intact_names or self._has_unreported_damage(name)]
        voter_sets = filter(None, (self._configuration.voters, self._configuration.joint_voters))
        if not intact_names or any(2 * len({*holders} & {*voters}) <= len(voters) for voters in voter_sets):
            raise ViolationError(f"{subject} was committed while only {holders} had stored it")

    def _has_unreported_damage(self, name: str) -> bool:
        """Until the replica registers again, no protocol can tell that its acknowledgements are void."""
        incarnation = self._store.values.get(keys.INCARNATIONS + name)
        return incarnation is not None and incarnation.mod_revision <= self._damage_revisions.get(name, 0)

    def _check_pending_events(self) -> None:
        changes = self._reference.changes
        for event in self._pending_events:
            if any(
                record.control_sequence < event.sequence for record in self.records[event.effective_step :]
            ):
                raise ViolationError(f"a step from effective_step on does not pin the acknowledged {event}")
            if event.sequence <= len(changes):
                check_equal(
                    f"the change at sequence={event.sequence}", changes[event.sequence - 1], event.change
                )
        self._pending_events = [event for event in self._pending_events if event.sequence > len(changes)]


def _identify_model(weights: Vector) -> bytes:
    return weights[:FEATURE_COUNT].tobytes()
