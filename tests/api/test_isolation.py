import asyncio
import contextlib
import http.client as http_client
import ssl

import pytest

from guildhall.accounting.profiles import DenyAll
from guildhall.api.overload import MAX_WAITING_READS, OverloadError, ReadAdmission
from guildhall.api.rate_limits import MEMBER_LIMITS
from tests.support.api import assert_problem, create_headers, send_request
from tests.support.coroutines import run_async
from tests.support.waiting import wait_until


def test_member_with_many_tokens_fills_only_its_own_bulk_queue(cluster, clients, http):
    def download_weights(member_id):
        return send_request(http, "GET", "/v1/models/1/weights", cluster.admin.read_token(member_id))

    client = clients["member-000"]
    context = ssl.create_default_context(cafile=cluster.admin.ca_file)
    with contextlib.ExitStack() as stack:
        for _ in range(MEMBER_LIMITS["bulk"].max_pending_count):
            upload = http_client.HTTPSConnection(http.base_url.host, http.base_url.port, context=context)
            stack.callback(upload.close)
            headers = create_headers(client.issue_token("member", "member-000").token)
            upload.request("PUT", "/v1/skills/incomplete", headers=headers | {"Content-Length": "100"})
        assert send_request(http, "GET", "/v1/status", cluster.admin.read_token("member-000")).is_success
        assert_problem(download_weights("member-000"), 429, "bulk requests of member_id='member-000'")
        assert download_weights("member-001").is_success
        assert client.edit_profile("member-000", 0, [DenyAll()]).version == 1
    wait_until(lambda: download_weights("member-000").is_success)


@run_async
async def test_overload_refuses_heavy_readers_first_and_ends_with_the_load():
    is_available = asyncio.Event()
    admission = ReadAdmission(is_available.wait)
    reads = []
    for caller_pending_count in 50, 2:
        for _ in range(MAX_WAITING_READS // 2):
            reads.append(asyncio.create_task(admission.read_view(caller_pending_count)))
        await asyncio.sleep(0)
        with pytest.raises(OverloadError):
            await admission.read_view(caller_pending_count)
    is_available.set()
    assert all(await asyncio.gather(*reads))
    assert await admission.read_view(50)
