"""Runs coroutine functions as plain pytest tests."""

import asyncio
import functools


def run_async(test):
    """Decorate a coroutine function so that pytest runs it in a new event loop."""

    @functools.wraps(test)
    def run_test(*arguments, **keyword_arguments):
        return asyncio.run(test(*arguments, **keyword_arguments))

    return run_test
