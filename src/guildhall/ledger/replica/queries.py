"""Answers to read requests, and their cost."""

from guildhall.accounting.profiles import list_summed_rules
from guildhall.accounting.records import Head
from guildhall.accounting.steps.balances import encode_balances
from guildhall.errors import NotFoundError
from guildhall.ledger.replica.history import History
from guildhall.ledger.replica.member_history import find_profile, get_rest_of_segment, list_member_entries
from guildhall.ledger.replica.read_scheduler import ReadCost
from guildhall.ledger.replication import replica_messages as messages
from guildhall.ledger.store.state import encode_snapshot
from guildhall.ledger.store.totals import StoredTotals


def classify_query(history: History, request: messages.ReadRequest) -> ReadCost:
    cost = ReadCost.SCAN
    match request:
        case messages.GetRecords(_, start_step, end_step) if end_step <= start_step + 1:
            cost = ReadCost.MEMORY if history.is_recent(end_step) else ReadCost.FILE
        case messages.GetBalances(_, version) | messages.GetPayRules(_, version) if history.has_totals(
            version
        ):
            cost = ReadCost.MEMORY
        case messages.GetTotals(_, version) if history.has_totals(version):
            cost = ReadCost.FILE
        case messages.GetProgress():
            cost = ReadCost.MEMORY
        case messages.GetMemberEntries(start_step=start_step) if history.is_recent(start_step + 1):
            cost = ReadCost.MEMORY
        # Edits can depend on the last two, so they must not wait behind scans.
        case messages.GetBlob() | messages.GetProfile() | messages.GetControlState(model_version=None):
            cost = ReadCost.FILE
    if cost is ReadCost.MEMORY and not history.is_recent(request.head.model_version):
        return ReadCost.FILE
    return cost


def answer_query(history: History, request: messages.ReadRequest) -> object:
    """Return the response to request. Blocks on the disk."""
    head = request.head
    history.verify_head(head)
    match request:
        case messages.GetRecords(_, start_step, end_step):
            return _list_records(history, head, start_step, end_step)
        case messages.GetBlob(_, version, kind):
            return history.read_blob(_check_version(head, version), kind)
        case messages.GetSnapshot(_, version):
            return encode_snapshot(history.get_state(_check_version(head, version)))
        case messages.GetControlState(_, version):
            return history.get_control(
                head.model_version if version is None else _check_version(head, version)
            )
        case messages.GetProgress():
            return history.get_state(head.model_version).progress
        case messages.GetBalances(_, version):
            return encode_balances(history.get_totals(_check_version(head, version)).balances)
        case messages.GetTotals(_, version):
            return StoredTotals.from_boundary(history.get_totals(_check_version(head, version)))
        case messages.GetPayRules(_, version):
            return history.get_pay_rules(_check_version(head, version))
        case messages.GetPolicy(_, version):
            return history.get_control(_check_version(head, version)).policy
        case messages.GetMemberState(_, version, member_id):
            return _read_member_state(history, _check_version(head, version), member_id)
        case messages.GetProfile(_, member_id, profile_version):
            return find_profile(history, head, member_id, profile_version)
        case messages.GetMemberEntries():
            return list_member_entries(history, request)


def _check_version(head: Head, model_version: int) -> int:
    if not 0 <= model_version <= head.model_version:
        raise NotFoundError(
            f"model_version={model_version} is not committed; the latest is {head.model_version}"
        )
    return model_version


def _read_member_state(history: History, model_version: int, member_id: str) -> messages.MemberState:
    control = history.get_control(model_version)
    member = control.get_member(member_id)
    # The totals need a replay of the entries, and an entry without their rules discards them.
    may_have_totals = not member.is_enrolled or list_summed_rules(member.profile.rules)
    totals = history.get_state(model_version).skill_totals if may_have_totals else {}
    return messages.MemberState(control.policy, member, totals.get(member.index, {}))


def _list_records(history: History, head: Head, start_step: int, end_step: int) -> list[bytes]:
    if start_step >= end_step:
        return []
    versions = get_rest_of_segment(_check_version(head, start_step + 1), min(end_step, head.model_version))
    return [history.get_record(version) for version in versions]
