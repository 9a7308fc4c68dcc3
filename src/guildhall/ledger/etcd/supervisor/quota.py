"""Members run without etcd's space quota, because only defragmentation ends its NOSPACE alarm.

Before 3.4.38 and 3.5.23, defragmentation can corrupt a member that receives a snapshot meanwhile. It is also
unnecessary: compaction frees pages for reuse, so the file stays at the peak size of the keys and their
recent history.
"""

import msgspec

from guildhall.ledger.etcd.client.gateway import Gateway

UNLIMITED_QUOTA_BYTES = -1


class _Alarm(msgspec.Struct, rename={"member_id": "memberID"}):
    member_id: int = 0
    alarm: str = ""


class _AlarmList(msgspec.Struct):
    alarms: list[_Alarm] = []


async def deactivate_space_alarms(gateway: Gateway) -> None:
    """An alarm is stored in the database, so one from a release with a quota would refuse every put."""
    response = await gateway.post_request("maintenance/alarm", {"action": "GET"}, _AlarmList)
    for alarm in response.alarms:
        if alarm.alarm == "NOSPACE":
            body = {"action": "DEACTIVATE", "memberID": str(alarm.member_id), "alarm": alarm.alarm}
            await gateway.post_request("maintenance/alarm", body, object)
