"""Answers to read requests, and their cost."""

from guildhall.accounting.balances import encode_balances
from guildhall.accounting.records import Head
from guildhall.errors import NotFoundError
from guildhall.ledger.replica.history import History
from guildhall.ledger.replica.member_history import find_profile, get_rest_of_segment, list_member_entries
from guildhall.ledger.replica.read_scheduler import ReadCost
from guildhall.ledger.replication import replica_messages as messages


def classify_query(history: History, request: messages.ReadRequest) -> ReadCost:
    cost = ReadCost.SCAN
    match request:
        case messages.GetRecords(_, start_step, end_step) if end_step <= start_step + 1:
            cost = ReadCost.MEMORY if history.is_recent(end_step) else ReadCost.FILE
        case messages.GetBalances(_, version) if history.is_recent(version):
            cost = ReadCost.MEMORY
        case messages.GetProgress():
            cost = ReadCost.MEMORY
        case messages.GetMemberEntries(start_step=start_step) if history.is_recent(start_step + 1):
            cost = ReadCost.MEMORY
        # Edits can depend on the last two, so they must not wait behind scans.
        case messages.GetBlob() | messages.GetProfile() | messages.GetControlState():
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
            return history.get_encoded_state(_check_version(head, version))
        case messages.GetControlState():
            return history.get_state(head.model_version).control
        case messages.GetProgress():
            return history.get_state(head.model_version).progress
        case messages.GetBalances(_, version):
            return encode_balances(history.get_state(_check_version(head, version)).balances)
        case messages.GetPolicy(_, version):
            return history.get_state(_check_version(head, version)).control.policy
        case messages.GetMemberState(_, version, member_id):
            state = history.get_state(_check_version(head, version))
            member = state.control.get_member(member_id)
            return messages.MemberState(
                state.control.policy, member, state.skill_totals.get(member.index, {})
            )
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


def _list_records(history: History, head: Head, start_step: int, end_step: int) -> list[bytes]:
    if start_step >= end_step:
        return []
    versions = get_rest_of_segment(_check_version(head, start_step + 1), min(end_step, head.model_version))
    return [history.get_record(version) for version in versions]
