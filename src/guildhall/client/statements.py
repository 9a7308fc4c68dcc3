"""A member's statement of a month: the entries or balances of its CSV file, and its breakdown as text."""

import textwrap
from collections.abc import Iterable, Iterator, Mapping, Sequence
from itertools import pairwise

import msgspec

from guildhall.accounting.pay.currencies import Currency
from guildhall.accounting.pay.money import format_amount
from guildhall.accounting.pay.reports import (
    STATEMENT_COLUMNS,
    SUMMARY_COLUMNS,
    StatementLine,
    format_statement,
    list_range_boundaries,
)
from guildhall.accounting.pay.settlement import Settlement
from guildhall.client import Client
from guildhall.errors import GuildhallError
from guildhall.formats.entries import DISCOUNT_SCALE
from guildhall.schemas import Entry, Totals
from guildhall.schemas.pay_schemas import Breakdown

# More steps are summarized by ranges. Itemizing buffers about 45 bytes per member and step.
MAX_ITEMIZED_STEPS = 10_000
# From this many members on, reading every step once is faster than listing each member's entries.
MIN_MEMBERS_FOR_STEP_READS = 32
TEXT_WIDTH = 100


def create_statements(
    client: Client, settlement: Settlement, breakdowns: Sequence[Breakdown]
) -> Iterator[bytes]:
    """Yield the CSV statement for each of breakdowns. It also covers the earlier months that are paid."""
    if any(each.amount_cents and not each.cents_by_month for each in breakdowns):
        raise GuildhallError(
            "the service precedes release 0.4.0 and reports no cents_by_month; "
            "write the statements with the Guildhall version that the service runs"
        )
    time_zone = client.get_cooperative().manifest.time_zone
    month_names = {settlement.month}.union(*(breakdown.counted_months for breakdown in breakdowns))
    steps_by_month = {
        each.month: range(each.start_step, each.end_step or 0)
        for each in client.list_months()
        if each.month in month_names
    }
    is_itemized = sum(map(len, steps_by_month.values())) <= MAX_ITEMIZED_STEPS
    read_lines, columns = (
        (_read_entries, STATEMENT_COLUMNS) if is_itemized else (_read_ranges, SUMMARY_COLUMNS)
    )
    member_ids = [breakdown.member_id for breakdown in breakdowns]
    tables = {month: read_lines(client, steps, member_ids) for month, steps in steps_by_month.items()}
    for each in breakdowns:
        lines = {month: list(table[each.member_id]) for month, table in tables.items()}
        yield format_statement(settlement, each.member_id, each.cents_by_month, columns, lines, time_zone)


def format_breakdown(breakdown: Breakdown, currency: Currency) -> str:
    reference, amount = (
        format_amount(each, currency) for each in (breakdown.reference_cents, breakdown.amount_cents)
    )
    rows = [(reference, "An average member that took part in all of the training", "")]
    for line in breakdown.lines:
        sign = "+" if line.cost_cents < 0 else "-" if line.cost_cents else ""
        change = sign + format_amount(abs(line.cost_cents), currency)
        count = f"about {line.step_count:,}" if breakdown.is_sampled else f"{line.step_count:,}"
        steps = f", in {count} of {breakdown.counted_step_count:,} steps" if line.step_count else ""
        rows.append((change, line.label + steps, line.advice if line.cost_cents >= 0 else ""))
    rows.append((amount, "Your amount", ""))
    width = max(len(cents) for cents, _, _ in rows)
    indent = " " * (width + 2)
    lines = [textwrap.fill(" ".join(_list_introduction(breakdown, currency)), TEXT_WIDTH), ""]
    for cents, label, advice in rows:
        lines += textwrap.wrap(
            label, TEXT_WIDTH, initial_indent=f"{cents:>{width}}  ", subsequent_indent=indent
        )
        lines += textwrap.wrap(
            advice, TEXT_WIDTH, initial_indent=indent + "  ", subsequent_indent=indent + "  "
        )
    return "\n".join(lines) + "\n"


def _list_introduction(breakdown: Breakdown, currency: Currency) -> Iterator[str]:
    amount, revenue = (
        format_amount(each, currency) for each in (breakdown.amount_cents, breakdown.revenue_cents)
    )
    if breakdown.is_settled:
        yield f"For {breakdown.month}, {breakdown.member_id} receives {amount} of the revenue of {revenue}."
    else:
        yield f"{breakdown.month} is not settled yet."
        yield f"With a revenue of {revenue}, {breakdown.member_id} would receive {amount} so far."
    if breakdown.unallocated_cents:
        yield "No member has earned a share, so the cooperative decides on the revenue."
    if breakdown.counted_months and breakdown.month not in breakdown.counted_months:
        yield "The model was not trained in this month."
    if breakdown.counted_months not in ([], [breakdown.month]):
        yield f"The amount pays for the training of {', '.join(breakdown.counted_months)}."
    if breakdown.is_sampled:
        yield "Your amount is exact. The lines above it are estimated from a sample of the training steps."


def _read_entries(
    client: Client, steps: range, member_ids: Sequence[str]
) -> Mapping[str, Iterable[StatementLine]]:
    if len(member_ids) < MIN_MEMBERS_FOR_STEP_READS:
        return {
            member_id: map(_create_entry_line, client.iterate_entries(member_id, steps.start, steps.stop))
            for member_id in member_ids
        }
    # A step omits the entries that the token may not read, whereas this request is refused.
    client.get_balances()
    buffers = {member_id: bytearray() for member_id in member_ids}
    for step in steps:
        for entry in client.get_step(step).entries:
            if entry.member_id in buffers:
                buffers[entry.member_id] += msgspec.json.encode(_create_entry_line(entry)) + b"\n"
    return {member_id: _decode_buffer(buffer) for member_id, buffer in buffers.items()}


def _create_entry_line(entry: Entry) -> StatementLine:
    used_count = sum(visit.sample_count - visit.excluded_count for visit in entry.path)
    return StatementLine(
        (entry.step, entry.status, entry.reason, entry.profile_version),
        max(entry.score, 0),
        max(-entry.score, 0),
        used_count * (DISCOUNT_SCALE - entry.discount + entry.norm_discount)
        if entry.status == "applied"
        else 0,
    )


def _decode_buffer(buffer: bytearray) -> Iterator[StatementLine]:
    yield from msgspec.json.Decoder(StatementLine).decode_lines(buffer)


def _read_ranges(
    client: Client, steps: range, member_ids: Sequence[str]
) -> Mapping[str, Iterable[StatementLine]]:
    tables = {version: _read_totals(client, version, member_ids) for version in list_range_boundaries(steps)}

    def generate_lines(member_id: str) -> Iterator[StatementLine]:
        for versions in pairwise(tables):
            start, end = (tables[version][member_id] for version in versions)
            sample_count = (end.applied_sample_thousandths or 0) - (start.applied_sample_thousandths or 0)
            yield StatementLine(
                versions, end.credit - start.credit, end.penalty - start.penalty, sample_count
            )

    return {member_id: generate_lines(member_id) for member_id in member_ids}


def _read_totals(client: Client, model_version: int, member_ids: Sequence[str]) -> Mapping[str, Totals]:
    """Return the totals by member_id. A member's token may read only its own balance."""
    if len(member_ids) == 1:
        return {member_ids[0]: client.get_balance(member_ids[0], model_version, include_samples=True)}
    return client.get_balances(model_version, include_samples=True).balances
