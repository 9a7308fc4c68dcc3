"""Recovery from etcd's NOSPACE alarm, which refuses every put until it is deactivated."""

import contextlib
import logging

import msgspec

from guildhall.errors import UnavailableError
from guildhall.ledger.etcd.gateway import Gateway

# The alarm is deactivated only below this fraction of the quota, so that it does not recur at once.
MAX_USED_FRACTION = 0.9

logger = logging.getLogger(__name__)


class _Alarm(msgspec.Struct, rename={"member_id": "memberID"}):
    member_id: int = 0
    alarm: str = ""


class _AlarmList(msgspec.Struct):
    alarms: list[_Alarm] = []


class _DatabaseStatus(msgspec.Struct, rename={"size_bytes": "dbSize"}):
    size_bytes: int


async def resolve_space_alarm(gateway: Gateway, quota_bytes: int) -> bool:
    """If the alarm is active, shrink this member's database. Return False if it is still too large."""
    response = await gateway.post_request("maintenance/alarm", {"action": "GET"}, _AlarmList)
    alarms = [alarm for alarm in response.alarms if alarm.alarm == "NOSPACE"]
    # Another replica may deactivate the alarm first, so the size of the local file counts too.
    if not alarms and await _has_free_space(gateway, quota_bytes):
        return True
    logger.warning("the etcd database reached quota_bytes=%d; compacting and defragmenting", quota_bytes)
    revision = (await gateway.run_transaction((), ())).revision
    # The request fails if another replica has already compacted this revision.
    with contextlib.suppress(UnavailableError):
        await gateway.post_request("kv/compaction", {"revision": revision, "physical": True}, object)
    await gateway.post_request("maintenance/defragment", {}, object)
    if not await _has_free_space(gateway, quota_bytes):
        return not alarms
    for alarm in alarms:
        body = {"action": "DEACTIVATE", "memberID": str(alarm.member_id), "alarm": alarm.alarm}
        await gateway.post_request("maintenance/alarm", body, object)
    return True


async def _has_free_space(gateway: Gateway, quota_bytes: int) -> bool:
    status = await gateway.post_request("maintenance/status", {}, _DatabaseStatus)
    return status.size_bytes < MAX_USED_FRACTION * quota_bytes
