import pytest

from guildhall.accounting.events import TokenIssued
from guildhall.api.rate_limits import MEMBER_LIMITS, RateLimiter
from guildhall.errors import RateLimitError

CALLER = TokenIssued("a" * 64, "member", "member-000")
LIMIT = MEMBER_LIMITS["write"]


def exhaust_limit(limiter, expected_count, now):
    for _ in range(expected_count):
        limiter.admit_request(CALLER, "write", now)
    with pytest.raises(RateLimitError, match=f"requests_per_second={LIMIT.requests_per_second}"):
        limiter.admit_request(CALLER, "write", now)


def test_bucket_refills_at_its_rate_up_to_the_burst_size():
    limiter = RateLimiter()
    exhaust_limit(limiter, LIMIT.burst_size, now=0)
    exhaust_limit(limiter, LIMIT.requests_per_second, now=1)
    exhaust_limit(limiter, LIMIT.burst_size, now=3600)


def test_other_tokens_and_kinds_have_their_own_buckets():
    limiter = RateLimiter()
    limiter.admit_request(CALLER, "read", now=0)
    limiter.admit_request(TokenIssued("b" * 64, "member", "member-001"), "write", now=0)
    exhaust_limit(limiter, LIMIT.burst_size, now=0)
