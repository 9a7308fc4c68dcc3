"""Accounting months: consecutive step ranges, each named after a calendar month."""

import re
from collections.abc import Sequence
from datetime import datetime
from typing import Literal
from zoneinfo import ZoneInfo, ZoneInfoNotFoundError

from msgspec import Struct

from guildhall.errors import ConflictError, InvalidInputError, NotFoundError

MonthState = Literal["open", "ended", "settled"]


class Month(Struct, frozen=True, omit_defaults=True):
    """The steps in [start_step, end_step). Only the last month of a ledger is open."""

    # YYYY-MM.
    month: str
    start_step: int
    end_step: int | None = None
    is_settled: bool = False

    @property
    def state(self) -> MonthState:
        if self.end_step is None:
            return "open"
        return "settled" if self.is_settled else "ended"


def parse_month(month: str) -> tuple[int, int]:
    """Return the year and the month number. Raises InvalidInputError unless month is YYYY-MM."""
    match = re.fullmatch(r"([1-9][0-9]{3})-(0[1-9]|1[0-2])", month)
    if match is None:
        raise InvalidInputError(f"month={month!r} is not in the form YYYY-MM, such as 2027-01")
    return int(match[1]), int(match[2])


def get_next_month(month: str) -> str:
    year, number = parse_month(month)
    return f"{year + number // 12}-{number % 12 + 1:02}"


def load_time_zone(time_zone: str) -> ZoneInfo:
    try:
        return ZoneInfo(time_zone)
    except (ZoneInfoNotFoundError, IsADirectoryError, ValueError) as error:
        raise InvalidInputError(f"time_zone={time_zone!r} is not an IANA name such as Europe/Oslo") from error


def get_calendar_month(unix_time: float, time_zone: str) -> str:
    return datetime.fromtimestamp(unix_time, load_time_zone(time_zone)).strftime("%Y-%m")


def has_calendar_month_ended(month: str, time_zone: str, clock_time: float) -> bool:
    """Return whether the Unix time clock_time is past the end of month."""
    year, number = parse_month(get_next_month(month))
    return clock_time >= datetime(year, number, 1, tzinfo=load_time_zone(time_zone)).timestamp()


def find_month(months: Sequence[Month], month: str) -> Month | None:
    """Return the month with that name, if any. Raises InvalidInputError for a malformed name."""
    parse_month(month)
    return next((candidate for candidate in months if candidate.month == month), None)


def get_started_month(months: Sequence[Month], month: str) -> Month:
    if (found := find_month(months, month)) is None:
        raise ConflictError(
            f"month={month} is outside the ledger's months, {months[0].month} to {months[-1].month}"
        )
    return found


def get_month_of_step(months: Sequence[Month], step: int) -> Month:
    """Return the month of a step that was committed when months was read."""
    for month in reversed(months):
        if month.start_step <= step:
            return month
    raise NotFoundError(f"step={step} belongs to no month")
