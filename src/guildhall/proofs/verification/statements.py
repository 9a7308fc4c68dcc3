"""Compares a statement's CSV file with the member's leaf and entries."""

import bisect
import csv
from fractions import Fraction
from pathlib import Path
from typing import Annotated

import msgspec
from msgspec import Meta, Struct

from guildhall.accounting.steps.skill_totals import MemberTotals
from guildhall.errors import InvalidInputError
from guildhall.member.checks import Check
from guildhall.proofs.checkpoints import Proof
from guildhall.schemas import Entry


class _Row(Struct, frozen=True, kw_only=True):
    """One entry if step is set, or else the entries in [start_step, end_step). The total has neither."""

    step: int | None = None
    status: str | None = None
    reason: str | None = None
    profile_version: int | None = None
    start_step: int | None = None
    end_step: int | None = None
    credit: int
    penalty: int
    share_cents: Annotated[str, Meta(pattern=r"^-?[0-9]{1,40}(\.[0-9]{1,6})?$")]
    month: Annotated[str, Meta(pattern=r"^[0-9]{4}-[0-9]{2}$")]

    @property
    def steps(self) -> range:
        if self.step is None:
            return range(self.start_step or 0, self.end_step or 0)
        return range(self.step, self.step + 1)


class Statement(Struct, frozen=True):
    path: Path
    # In step order.
    rows: list[_Row]
    total: _Row


def read_statement(path: Path) -> Statement:
    try:
        with path.open(encoding="utf-8-sig", newline="") as file:
            tables = [{name: cell for name, cell in row.items() if cell} for row in csv.DictReader(file)]
        if not tables or tables[-1].pop("step", tables[-1].pop("start_step", None)) != "total":
            raise ValueError("the last row is not the total")
        *rows, total = msgspec.convert(tables, list[_Row], strict=False)
    except (ValueError, csv.Error, msgspec.ValidationError) as error:
        raise InvalidInputError(
            f"{path} is not a statement as `guildhall payout statements` writes it: {error}; "
            "a spreadsheet changes its cells, so use the original file"
        ) from error
    return Statement(path, sorted(rows, key=lambda row: row.steps.start), total)


class StatementCheck:
    def __init__(self, statement: Statement, proof: Proof) -> None:
        self._statement = statement
        self._proof = proof
        body = proof.checkpoint.body
        names = {row.month for row in (*statement.rows, statement.total)}
        self._month_steps = {
            month.month: range(month.start_step, month.end_step or 0)
            for month in body.months
            if month.month in names
        }
        self.start_step = min((steps.start for steps in self._month_steps.values()), default=body.first_step)
        self._start_steps = [row.steps.start for row in statement.rows]
        # By row index: the credit, penalty and count of the row's entries.
        self._sums = [(0, 0, 0)] * len(statement.rows)
        self._violation: str | None = None

    def add_entry(self, entry: Entry, skill_totals: MemberTotals) -> None:
        if self._violation or not any(entry.step in steps for steps in self._month_steps.values()):
            return
        index = bisect.bisect(self._start_steps, entry.step) - 1
        if index < 0 or entry.step not in (row := self._statement.rows[index]).steps:
            self._violation = f"it omits the entry of step={entry.step}"
            return
        labels = entry.status, entry.reason, entry.profile_version
        if row.step is not None and (row.status, row.reason, row.profile_version) != labels:
            self._violation = f"its row of step={entry.step} differs from the entry, which has {labels}"
        credit, penalty, entry_count = self._sums[index]
        self._sums[index] = credit + max(entry.score, 0), penalty + max(-entry.score, 0), entry_count + 1

    def create_check(self) -> Check:
        name, total = f"statement {self._statement.path.name}", self._statement.total
        if violation := self._find_wrong_total() or self._violation or self._find_wrong_row():
            return Check(name, "failed", violation)
        detail = f"the amount of {total.month} and the rows are those that the service has signed"
        if self.start_step < (first_step := self._proof.checkpoint.body.first_step):
            return Check(
                name, "warning", f"{detail}, except that no checkpoint covers rows before {first_step=}"
            )
        return Check(name, "ok", detail)

    def _find_wrong_total(self) -> str | None:
        rows, total = self._statement.rows, self._statement.total
        if total.month not in self._proof.checkpoint.body.settled_months:
            return f"month={total.month} is not settled in the signed checkpoint"
        if Fraction(total.share_cents) != (cents := self._proof.leaf.amounts.get(total.month, 0)):
            return (
                f"it states {total.share_cents} cents for {total.month}, but the service has signed {cents}"
            )
        sums = sum(row.credit for row in rows), sum(row.penalty for row in rows)
        if sums != (total.credit, total.penalty) or sum(Fraction(row.share_cents) for row in rows) != cents:
            return "its rows do not sum to its total"
        return None

    def _find_wrong_row(self) -> str | None:
        for row, (credit, penalty, entry_count) in zip(self._statement.rows, self._sums, strict=True):
            if row.steps.start < self._proof.checkpoint.body.first_step:
                continue
            if row.step is not None and entry_count == 0:
                return f"it has a row of step={row.step} without an entry"
            if (row.credit, row.penalty) != (credit, penalty):
                return f"its row of step={row.steps.start} differs from the entries' {credit=} and {penalty=}"
        return None
