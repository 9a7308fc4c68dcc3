"""The coordinator's side of a recovery round, without I/O. journal/etcd-guard.md has the safety argument."""

import zlib
from collections import Counter
from collections.abc import Collection, Iterable, Mapping

from guildhall.config.cluster import ClusterConfiguration, get_majority_size
from guildhall.errors import UnavailableError
from guildhall.ledger.etcd.supervisor.commit_position import CommitPosition
from guildhall.ledger.etcd.supervisor.generations import LogPosition, create_cluster_id, split_cluster_id
from guildhall.ledger.etcd.supervisor.messages import (
    AssignLedgerId,
    ConfirmRound,
    GetStatus,
    GuardRequest,
    JoinRound,
    Report,
    RoundId,
    StartGeneration,
    Status,
)

# Both in units of Topology.failure_timeout_seconds. After REPORT_TIMEOUT a round proceeds without the
# outstanding reports if the others suffice. A blocked round is repeated, since a disk may have been freed.
REPORT_TIMEOUT = 10
BLOCKED_ROUND_DURATION = 2
ROLLBACK_REMEDY = (
    "reattach the current disks, and run `guildhall ledger replace --force` on each other replica that has "
    "served without them; or restore a backup on every replica"
)


class RecoveryBlockedError(UnavailableError):
    """The available replicas do not prove a recovery safe. The message names the replicas needed."""


def get_required_report_count(voters: Collection[str]) -> int:
    """A majority plus one shares two replicas with every majority, and so at least one intact disk."""
    return min(get_majority_size(voters) + 1, len(voters))


def has_enough_participants(configuration: ClusterConfiguration, names: Collection[str]) -> bool:
    return not any(_count_missing_reports(voters, names) for voters in configuration.voter_sets)


def check_participants(configuration: ClusterConfiguration, names: Collection[str]) -> None:
    for voters in configuration.voter_sets:
        if deficit := _count_missing_reports(voters, names):
            absent_names = _get_other_names(voters, names)
            quantifier = "" if deficit == len(absent_names) else f"{deficit} of "
            raise RecoveryBlockedError(
                f"the ledger has no quorum, and a safe recovery needs {get_required_report_count(voters)} of "
                f"{len(voters)} replicas: start or reconnect {quantifier}{_join_names(absent_names)}"
            )


def _count_missing_reports(voters: Collection[str], names: Collection[str]) -> int:
    return max(0, get_required_report_count(voters) - sum(voter in names for voter in voters))


def choose_seed(
    configuration: ClusterConfiguration, reports: Mapping[str, Report]
) -> tuple[str, LogPosition]:
    """Return a replica whose log holds every committed entry. Raises RecoveryBlockedError."""
    check_participants(configuration, reports)
    positions = _exclude_corrupt_databases(reports, _get_comparable_positions(reports))
    intact_names = {name for name, report in reports.items() if name in positions or report.is_new}
    needed_names = _join_names(_get_other_names(configuration.all_voters, intact_names))
    # Initializing again would replace a ledger that has been used with an empty one.
    used_names = [name for name, report in reports.items() if report.position and report.position.generation]
    if not (positions and configuration.has_majority(intact_names)):
        remedy = "initialize or restore" if positions and not used_names else "restore a backup on"
        exception = "" if positions else "; only a new deployment needs `guildhall host init` instead"
        raise RecoveryBlockedError(
            f"a safe recovery needs this ledger's data on {get_majority_size(configuration.voters)} "
            f"replicas, but it is absent or corrupt on {needed_names}: "
            f"{_format_first_remedy(configuration, reports)}reattach their disks, or {remedy} every replica"
            + exception
        )
    for voters in configuration.voter_sets:
        _check_torn_logs(voters, reports, intact_names.intersection(voters))
    last_position = max(positions.values())
    is_new = last_position.generation == 0
    if is_new and used_names:
        raise RecoveryBlockedError(
            f"a new or restored ledger is on {_join_names(positions)}, and another, used one is on "
            f"{_join_names(used_names)}: reattach its other disks, or restore a backup on every replica"
        )
    if is_new and needed_names:
        raise RecoveryBlockedError(
            f"a new ledger needs every replica, initialized identically: initialize and start {needed_names}"
        )
    if configuration.ledger_id not in (None, last_position.ledger_id):
        other_names = _join_names(_get_other_names(reports, intact_names))
        raise RecoveryBlockedError(f"the disk of one of {other_names} belongs to another ledger")
    _check_commit_positions(configuration, reports, last_position)
    errors = {name: report.storage_error for name, report in reports.items() if report.storage_error}
    seed_names = {name for name, position in positions.items() if position == last_position} - errors.keys()
    if not seed_names or (is_new and errors) or not configuration.has_majority(reports.keys() - errors):
        causes = _join_names(f"{name} ({error})" for name, error in errors.items())
        raise RecoveryBlockedError(f"recovery needs working storage on {causes}")
    return min(seed_names.intersection(configuration.voters) or seed_names), last_position


def _format_first_remedy(configuration: ClusterConfiguration, reports: Mapping[str, Report]) -> str:
    absent_names = _join_names(_get_other_names(configuration.all_voters, reports))
    return f"first start or reconnect {absent_names}; otherwise " if absent_names else ""


def _get_commit_positions(reports: Mapping[str, Report], ledger_id: int) -> dict[str, CommitPosition]:
    """Omit the positions of other ledgers, which `guildhall ledger replace` keeps through a restore."""
    return {
        name: commit
        for name, report in reports.items()
        if (commit := report.commit_position) and split_cluster_id(commit.cluster_id)[0] == ledger_id
    }


def _is_abandoned_log(reports: Mapping[str, Report], name: str, position: LogPosition) -> bool:
    """Two ledgers that a release before 0.4.0 restored from one backup share their ID.

    Only later releases record commit positions, and they start a generation after all those of their history.
    """
    return reports[name].is_from_earlier_release and any(
        split_cluster_id(commit.cluster_id)[1] <= position.generation
        for commit in _get_commit_positions(reports, position.ledger_id).values()
    )


def _check_commit_positions(
    configuration: ClusterConfiguration, reports: Mapping[str, Report], position: LogPosition
) -> None:
    """Detect damage beyond the tolerance. Within it, the latest position includes every committed entry."""
    commits = _get_commit_positions(reports, position.ledger_id)
    # A generation that was seeded from old disks can have the latest and longest log.
    observer_names = [
        name
        for name, commit in commits.items()
        if commit.is_missing_from(position)
        or any(commit.is_lost_in_generation(other.cluster_id, other.origin) for other in commits.values())
    ]
    if observer_names:
        raise RecoveryBlockedError(
            f"the latest usable log lacks entries that were committed on {_join_names(observer_names)}: "
            f"{_format_first_remedy(configuration, reports)}{ROLLBACK_REMEDY}"
        )


def _check_torn_logs(voters: Collection[str], reports: Mapping[str, Report], names: Collection[str]) -> None:
    """A torn log among names counts as damaged while an absent replica could hold its lost entries."""
    torn_names = [name for name in names if reports[name].is_torn]
    absent_names = _get_other_names(voters, reports)
    if absent_names and len(names) - len(torn_names) < get_majority_size(voters):
        raise RecoveryBlockedError(
            f"the logs of {_join_names(torn_names)} end in an incomplete record, so a safe recovery needs "
            f"every replica: start or reconnect {_join_names(absent_names)}"
        )


def _exclude_corrupt_databases(
    reports: Mapping[str, Report], positions: Mapping[str, LogPosition]
) -> dict[str, LogPosition]:
    """At each replica's position, compare the databases of all logs that contain that position.

    A database holds only committed entries. If it is the one damaged disk, an intact log therefore has the
    entry of its hidden record, even if that log is shorter. The majority prevails, then the larger sum.
    """
    intact_positions = dict(positions)
    for name, position in sorted(positions.items(), key=lambda item: item[1]):
        if name in intact_positions and reports[name].revision_sums:
            revision = max(reports[name].revision_sums)
            sums = {
                other: reports[other].revision_sums.get(revision, 0)
                for other in intact_positions
                if _covers_position(reports[other], position, revision)
            }
            _, expected_sum = max((count, value) for value, count in Counter(sums.values()).items())
            for other in sums:
                if sums[other] != expected_sum:
                    del intact_positions[other]
    return intact_positions


def _covers_position(report: Report, position: LogPosition, revision: int) -> bool:
    has_entry = report.last_indexes.get(position.term, 0) >= position.index
    return has_entry and any(reported <= revision for reported in report.revision_sums)


def _get_comparable_positions(reports: Mapping[str, Report]) -> dict[str, LogPosition]:
    """Return the positions in the ledger that most replicas hold. Another ledger's data counts as lost."""
    positions = {
        name: report.position
        for name, report in sorted(reports.items())
        if report.position and not _is_abandoned_log(reports, name, report.position)
    }
    # An interrupted assignment leaves equal bootstraps with different ledger IDs.
    is_used = any(position.generation for position in positions.values())
    identifiers = {
        name: position.ledger_id if is_used else reports[name].bootstrap_digest
        for name, position in positions.items()
    }
    counts = Counter(identifiers.values())
    identifier = max(counts, key=counts.__getitem__, default=None)
    return {name: position for name, position in positions.items() if identifiers[name] == identifier}


def _get_other_names(voters: Iterable[str], names: Collection[str]) -> list[str]:
    return [voter for voter in voters if voter not in names]


def _join_names(names: Iterable[str]) -> str:
    return ", ".join(sorted(names))


class RecoveryRound:
    """Collects reports, confirms that every reporter is still stopped, then starts the next generation.

    The confirmation proves that all reporters were stopped at one instant. Members never restart, so no
    earlier generation can commit after it. nonces holds each participant's Status.nonce. The round counts
    against configuration, and so ends when a participant knows a later one.

    Before a ledger's first generation, all replicas store a new ledger ID, which is as random as the round's
    nonce. A replica that misses the start of that generation thus still belongs to the ledger.

    Every request is idempotent. A failed one is sent again, up to max_attempt_count consecutive times.
    """

    def __init__(
        self,
        configuration: ClusterConfiguration,
        round_id: RoundId,
        nonces: Mapping[str, str],
        max_attempt_count: int = 1,
    ) -> None:
        self.has_failed_request = False
        self._max_attempt_count = max_attempt_count
        self._failure_counts: Counter[str] = Counter()
        self._configuration = configuration
        self._round_id = round_id
        self._nonces = dict(nonces)
        self._reports: dict[str, Report] = {}
        self._assignment: AssignLedgerId | None = None
        self._decision: StartGeneration | None = None
        self._unconfirmed_names: set[str] = set()
        self._duration = 0.0

    @property
    def is_finished(self) -> bool:
        return not self._nonces

    def get_request(self, name: str) -> GuardRequest:
        if name not in self._nonces:
            return GetStatus()
        if self._decision is None:
            return self._assignment or JoinRound(self._round_id, self._nonces[name])
        return ConfirmRound(self._round_id) if self._unconfirmed_names else self._decision

    def handle_response(self, name: str, request: GuardRequest, status: Status | None) -> None:
        """status is None if the request failed."""
        if isinstance(request, GetStatus) or request != self.get_request(name):
            return
        self._failure_counts[name] = 0 if status else self._failure_counts[name] + 1
        self.has_failed_request |= status is None
        if 0 < self._failure_counts[name] < self._max_attempt_count:
            return
        if isinstance(request, StartGeneration):
            del self._nonces[name]
        elif status is None or status.round_id != self._round_id or self._is_outdated(status):
            self._nonces.clear()
        elif isinstance(request, ConfirmRound):
            self._unconfirmed_names.discard(name)
        elif status.report and name not in self._reports:
            self._reports[name] = status.report
            if self._has_all_reports():
                self._decide_seed()

    def advance_time(self, duration: float) -> None:
        """duration is in units of Topology.failure_timeout_seconds."""
        self._duration += duration
        if self._decision or self.is_finished:
            return
        if self._has_all_reports() and self._duration > BLOCKED_ROUND_DURATION:
            self._nonces.clear()
        elif self._duration > REPORT_TIMEOUT:
            self._decide_seed()

    def _is_outdated(self, status: Status) -> bool:
        own, other = self._configuration, status.configuration
        return other.version > own.version and own.ledger_id in (None, other.ledger_id)

    def _has_all_reports(self) -> bool:
        return len(self._reports) == len(self._nonces)

    def _decide_seed(self) -> None:
        try:
            seed_name, position = choose_seed(self._configuration, self._reports)
        except RecoveryBlockedError:
            # Every guard derives its pause_reason from the same reports.
            return
        if position.generation >= self._round_id.generation:
            # Promises were lost. Guard.handle_report restores them for the next round.
            self._nonces.clear()
            return
        if position.generation == 0 and self._assignment is None:
            self._assignment = AssignLedgerId(self._round_id, zlib.crc32(self._round_id.nonce.encode()))
            self._reports.clear()
            return
        cluster_id = create_cluster_id(position.ledger_id, self._round_id.generation)
        self._decision = StartGeneration(self._round_id, cluster_id, seed_name, self._configuration, position)
        self._nonces = {name: self._nonces[name] for name in self._reports}
        self._unconfirmed_names = set(self._reports)
