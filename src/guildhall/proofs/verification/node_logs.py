"""Compares a member's applied entries with the updates that one of its nodes has sent."""

import os
import time
from collections.abc import Callable
from pathlib import Path

import numpy as np

from guildhall.accounting.profiles import Rules
from guildhall.accounting.steps.skill_totals import MemberTotals, name_gains
from guildhall.member.checks import Check
from guildhall.proofs.visit_log import (
    NO_HASH,
    VISIT_DTYPE,
    LoggedVisit,
    hash_skill_values,
    list_log_files,
    read_log_file,
)
from guildhall.schemas import Entry

MAX_LISTED_STEPS = 10


class NodeLogCheck:
    """Create it after the checkpoint was signed, so that the log has all of its steps.

    Between two files, the node may have lost rows with its disk or in a power loss, so an entry without a row
    is only unconfirmed there. Within a file and after the last one, it is a violation, unless the last file
    is empty, which follows a start of the agent or a failed write, or unless no process could add one.
    """

    def __init__(
        self, node_id: str, log_directory: Path, start_step: int, get_rules: Callable[[int], Rules]
    ) -> None:
        self._get_rules = get_rules
        self.node_id = node_id
        self.start_step = start_step
        self._log_directory = log_directory
        self._complete_ranges: list[tuple[float, float]] = []
        rows = np.zeros(0, VISIT_DTYPE)
        tables = [rows]
        paths = list_log_files(log_directory)
        for rows in map(read_log_file, paths):
            if len(rows):
                self._complete_ranges.append((int(rows["step"].min()), int(rows["step"].max())))
                tables.append(rows[rows["step"] >= start_step])
        if len(rows) and not _may_lack_last_rows(paths[-1]):
            self._complete_ranges.append((self._complete_ranges[-1][1], np.inf))
        rows = np.concatenate(tables)
        self._rows = rows[rows["step"].argsort()]
        self._steps = self._rows["step"].copy()
        self._confirmed_count = 0
        self._unconfirmed_steps: list[int] = []
        # By description.
        self._violations: dict[str, list[int]] = {}

    def add_entry(self, entry: Entry, skill_totals: MemberTotals) -> None:
        if entry.status != "applied" or entry.step < self.start_step:
            return
        # An entry without a path is every node's concern.
        if entry.path and entry.path[0].node_id != self.node_id:
            return
        visits = self._find_visits(entry)
        if not visits and not any(start <= entry.step <= end for start, end in self._complete_ranges):
            self._unconfirmed_steps.append(entry.step)
        elif violation := _find_violation(
            entry, self._get_rules(entry.profile_version), skill_totals, visits
        ):
            self._violations.setdefault(violation, []).append(entry.step)
        else:
            self._confirmed_count += 1

    def create_check(self) -> Check:
        name = f"log of {self.node_id}"
        if self._violations:
            details = (f"{text} in {_describe_steps(steps)}" for text, steps in self._violations.items())
            return Check(name, "failed", "; ".join(details))
        detail = f"the node has sent {self._confirmed_count} applied updates from step {self.start_step} on"
        if steps := self._unconfirmed_steps:
            detail += (
                f"; {self._log_directory} does not cover {_describe_steps(steps)}, which can follow from an "
                "upgrade, a full or replaced disk, or a power loss"
            )
        return Check(name, "warning" if steps else "ok", detail)

    def _find_visits(self, entry: Entry) -> list[LoggedVisit]:
        """A step that was aborted and repeated has several rows."""
        start, end = self._steps.searchsorted([entry.step, entry.step + 1])
        paths = [(each.node_index, each.sample_start, each.sample_count, each.attempt) for each in entry.path]
        return [LoggedVisit(*row) for row in self._rows[start:end].tolist() if row[1:5] in paths]


def _may_lack_last_rows(path: Path) -> bool:
    """Return whether the machine has restarted since the last write, or the file system refuses writes."""
    boot_time = time.time() - time.monotonic()
    return path.stat().st_mtime < boot_time or bool(os.statvfs(path).f_flag & os.ST_RDONLY)


def _find_violation(
    entry: Entry, rules: Rules, skill_totals: MemberTotals, visits: list[LoggedVisit]
) -> str | None:
    if not visits:
        return "the ledger has applied an update that the node did not send"
    if any(visit.totals_hash == NO_HASH for visit in visits):
        return None
    totals_hash = hash_skill_values(skill_totals)
    gains_hashes = [visit.gains_hash for visit in visits if visit.totals_hash == totals_hash]
    if not gains_hashes:
        return "the service sent the node other skill totals than the entries give"
    if hash_skill_values(name_gains(rules, entry.skill_gains)) not in gains_hashes:
        return "the ledger has other skill gains than the node measured"
    return None


def _describe_steps(steps: list[int]) -> str:
    text = f"step{'s' * (len(steps) > 1)} {', '.join(map(str, steps[:MAX_LISTED_STEPS]))}"
    return text + (f" and {len(steps) - MAX_LISTED_STEPS} more" if len(steps) > MAX_LISTED_STEPS else "")
