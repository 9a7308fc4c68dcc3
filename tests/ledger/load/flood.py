"""Sends balance reads of all members at a fixed rate, at a fraction of an HTTP library's CPU time.

Usage: python -m tests.ledger.load.flood ADMIN_DIRECTORY READS_PER_SECOND DURATION_SECONDS
It prints one line once its connections are open, and another at the end.
"""

import asyncio
import itertools
import ssl
import sys
import time
from collections import Counter, deque
from pathlib import Path
from urllib.parse import urlsplit

import httptools
import uvloop

from guildhall.cluster.admin import AdminDirectory
from guildhall.system.runtime import exit_with_parent, raise_descriptor_limit

# A read that finds no idle connection is not sent.
CONNECTION_COUNT = 8000
TICK_SECONDS = 0.005


class Connection(asyncio.Protocol):
    def __init__(self, first_request, idle_transports, outcomes):
        self._first_request = first_request
        self._idle_transports = idle_transports
        self._outcomes = outcomes
        self._parser = httptools.HttpResponseParser(self)

    def connection_made(self, transport):
        self._transport = transport
        transport.write(self._first_request)

    def data_received(self, data):
        self._parser.feed_data(data)

    def on_message_complete(self):
        self._outcomes[self._parser.get_status_code()] += 1
        self._idle_transports.append(self._transport)


async def send_reads(admin, reads_per_second, duration_seconds):
    loop = asyncio.get_running_loop()
    context = ssl.create_default_context(cafile=admin.ca_file)
    servers = itertools.cycle(map(urlsplit, admin.api_urls))
    requests = itertools.cycle(
        f"GET /v1/members/{member_id}/balance HTTP/1.1\r\nHost: api\r\n"
        f"Authorization: Bearer {admin.read_token(member_id)}\r\n\r\n".encode()
        for member_id in admin.member_ids
    )
    idle_transports, outcomes = deque(), Counter()
    for server in itertools.islice(servers, CONNECTION_COUNT):
        await loop.create_connection(
            lambda: Connection(next(requests), idle_transports, outcomes),
            server.hostname,
            server.port,
            ssl=context,
        )
    outcomes.clear()
    print("connected", flush=True)
    start_time, read_count = time.monotonic(), 0
    while (elapsed_seconds := time.monotonic() - start_time) < duration_seconds:
        while read_count < reads_per_second * elapsed_seconds:
            read_count += 1
            if idle_transports:
                idle_transports.popleft().write(next(requests))
            else:
                outcomes["not sent"] += 1
        await asyncio.sleep(TICK_SECONDS)
    print({outcome: round(count / duration_seconds) for outcome, count in outcomes.items()}, flush=True)


if __name__ == "__main__":
    exit_with_parent()
    raise_descriptor_limit()
    uvloop.run(send_reads(AdminDirectory(Path(sys.argv[1])), float(sys.argv[2]), float(sys.argv[3])))
