"""Polling for conditions that other processes or tasks establish."""

import asyncio
import inspect
import socket
import time

POLL_INTERVAL_SECONDS = 0.05


def wait_until(predicate, timeout_seconds=120):
    """Return the first truthy result of predicate(). Raises TimeoutError after timeout_seconds."""
    deadline = time.monotonic() + timeout_seconds
    while not (result := predicate()):
        _check_deadline(deadline, predicate, timeout_seconds)
        time.sleep(POLL_INTERVAL_SECONDS)
    return result


async def wait_until_async(predicate, timeout_seconds=120):
    """Like wait_until, without blocking the event loop. predicate may return an awaitable."""
    deadline = time.monotonic() + timeout_seconds
    while True:
        result = predicate()
        if inspect.isawaitable(result):
            result = await result
        if result:
            return result
        _check_deadline(deadline, predicate, timeout_seconds)
        await asyncio.sleep(POLL_INTERVAL_SECONDS)


def is_listening(endpoint):
    with socket.socket() as client_socket:
        return client_socket.connect_ex((endpoint.host, endpoint.port)) == 0


def _check_deadline(deadline, predicate, timeout_seconds):
    if time.monotonic() > deadline:
        raise TimeoutError(f"{predicate} is still false after timeout_seconds={timeout_seconds}")
