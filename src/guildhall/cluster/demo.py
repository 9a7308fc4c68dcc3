"""The demo scenario. It uses only the public API of a real local cluster."""

import time
from collections import Counter
from collections.abc import Callable
from pathlib import Path

from rich.console import Console
from rich.table import Column, Table

from guildhall import schemas
from guildhall.accounting.audit.exports import audit_export
from guildhall.accounting.manifest import TrainingPolicy
from guildhall.accounting.pay.money import format_amount
from guildhall.accounting.pay.settlement import Settlement
from guildhall.accounting.profiles import MaxSkillGain
from guildhall.client import Client
from guildhall.cluster.local import LocalCluster
from guildhall.cluster.spec import ClusterSpec, MemberSpec, SyntheticValidation, create_synthetic_spec
from guildhall.config import Disclosure, SyntheticSource
from guildhall.errors import ConflictError, IntegrityError, UnavailableError

VETOING_MEMBER = "clinic"
RANDOM_LABEL_MEMBER = "random-labels"
MEMBER_IDS = (VETOING_MEMBER, "credit-union", "legal-aid", "library", "school", RANDOM_LABEL_MEMBER)
NODES_PER_MEMBER = 2
PROTECTED_MEMBER_IDS = tuple(f"practice-{index}" for index in range(1, 10))
QUOTA = 128
VETOED_SKILL = "insurance-risk"
VETO_STEP_COUNT = 20
REVENUE_CENTS = 10_000_001
PROGRESS_INTERVAL_STEPS = 10
WAIT_TIMEOUT_SECONDS = 180.0
POLL_INTERVAL_SECONDS = 0.1


def create_demo_spec() -> ClusterSpec:
    """Return members of equal size, so that their pay differs only by data quality and vetoes."""
    members = tuple(
        MemberSpec(
            member_id=member_id,
            nodes=tuple(
                SyntheticSource(
                    seed=member_index * NODES_PER_MEMBER + node_index,
                    sample_count=50_000_000,
                    label_noise=1.0 if member_id == RANDOM_LABEL_MEMBER else 0.0,
                )
                for node_index in range(NODES_PER_MEMBER)
            ),
        )
        for member_index, member_id in enumerate(MEMBER_IDS, start=1)
    )
    members += tuple(
        MemberSpec(
            member_id=member_id,
            nodes=(SyntheticSource(seed=100 + index, sample_count=NODES_PER_MEMBER * 50_000_000),),
            disclosure=Disclosure.PROTECTED,
        )
        for index, member_id in enumerate(PROTECTED_MEMBER_IDS)
    )
    return create_synthetic_spec(
        len(members),
        NODES_PER_MEMBER,
        members=members,
        validation=SyntheticValidation(sample_count=256),
        # The demo's month has too few steps to average out the errors of the default estimators.
        policy=TrainingPolicy(
            target_batch_size=QUOTA * len(members),
            max_quota=QUOTA,
            scoring_subset_size=64,
            validation_draw_size=1024,
            pause_on_convergence=False,
        ),
    )


def run_demo(directory: Path, step_count: int, console: Console) -> None:
    """Run the scenario on a new cluster in directory, and stop the cluster however it ends."""
    console.rule("1. Start a cluster", align="left")
    with LocalCluster.create(directory, create_demo_spec()) as cluster:
        cluster.start()
        role_counts = Counter(process.role for process in cluster.list_processes())
        console.print("Processes: " + ", ".join(f"{count} {role}" for role, count in role_counts.items()))
        console.print(
            f"{len(cluster.admin.member_ids)} members hold synthetic text. API: {cluster.admin.api_urls[0]}"
        )
        console.print(
            f"{len(PROTECTED_MEMBER_IDS)} practices split their updates between a worker and the custodian."
        )
        with cluster.create_client("auditor") as auditor:
            demo = Demo(cluster, auditor, console)
            demo.train_model(step_count)
            demo.edit_profile()
            demo.kill_leader()
            demo.settle_month()
            demo.audit_ledger()
    console.print("\nThe demo is complete, and all its processes have stopped.", style="bold green")


class Demo:
    def __init__(self, cluster: LocalCluster, auditor: Client, console: Console) -> None:
        self._cluster = cluster
        self._auditor = auditor
        self._console = console

    def train_model(self, step_count: int) -> None:
        self._print_heading("2. Train")
        for version in (*range(0, step_count, PROGRESS_INTERVAL_STEPS), step_count):
            self._wait_for_version(version)
            loss = self._auditor.get_model(version).validation_loss
            self._console.print(f"model version {version:3}   validation loss {loss:.3f}")

    def edit_profile(self) -> None:
        self._print_heading("3. Edit a value profile")
        with self._cluster.create_client(VETOING_MEMBER) as member:
            receipt = member.edit_profile(VETOING_MEMBER, base_version=0, rules=[MaxSkillGain(VETOED_SKILL)])
        self._console.print(
            f"{VETOING_MEMBER} vetoes each of its updates that would raise the skill {VETOED_SKILL}."
        )
        self._console.print(
            f"Profile version {receipt.version} is in force from step {receipt.effective_step}."
        )
        end_step = receipt.effective_step + VETO_STEP_COUNT
        self._wait_for_version(end_step)
        entries = self._auditor.iterate_entries(VETOING_MEMBER, receipt.effective_step, end_step)
        counts = Counter(entry.status for entry in entries)
        self._console.print(
            f"Of its next {VETO_STEP_COUNT} updates, "
            f"{counts['vetoed']} were vetoed and {counts['applied']} applied."
        )

    def kill_leader(self) -> None:
        self._print_heading("4. Kill the leading orchestrator")
        before = self._wait_for_status(lambda status: status.leader is not None)
        last_step = self._auditor.get_step(before.model_version - 1)
        self._cluster.kill_process(str(before.leader))
        kill_time = time.monotonic()
        self._console.print(f"Sent SIGKILL to {before.leader} after step {last_step.step}.")
        after = self._wait_for_status(
            lambda status: (
                status.leader != before.leader
                and self._auditor.get_step(status.model_version - 1).epoch == status.epoch
            )
        )
        self._console.print(
            f"{after.leader} committed its first step {time.monotonic() - kill_time:.1f} s later."
        )
        if self._auditor.get_step(last_step.step).hash != last_step.hash:
            raise IntegrityError(f"committed step={last_step.step} changed during failover")
        self._console.print(f"Step {last_step.step} still has hash {last_step.hash[:12]}.")

    def settle_month(self) -> None:
        month = self._auditor.get_status().open_month
        self._print_heading(f"5. Settle {month}")
        with (
            self._cluster.create_client(VETOING_MEMBER) as member,
            self._cluster.create_client("treasurer") as treasurer,
        ):
            try:
                member.request_payout(month, VETOING_MEMBER)
            except ConflictError as error:
                self._console.print(f"An early payout request is refused: {error}")
            self._print_settlement(treasurer.settle_month(month, REVENUE_CENTS, end_early=True))
            payout = member.request_payout(month, VETOING_MEMBER)
        self._console.print(
            f"{VETOING_MEMBER} requests its payout of {payout.amount_cents} cents: {payout.payout_id}"
        )

    def audit_ledger(self) -> None:
        self._print_heading("6. Audit the ledger offline")
        export_path = self._cluster.directory / "ledger.export"
        self._auditor.download_export(export_path)
        report = audit_export(export_path)
        entry_counts = ", ".join(f"{count} {status}" for status, count in report.entry_counts.items())
        self._console.print(
            f"Verified the hash chain and profile versions of {report.head.model_version} steps."
        )
        self._console.print(f"Entries: {entry_counts}.")
        self._console.print(
            f"Credited updates sum to the model's change in {report.fingerprinted_step_count} steps."
        )
        self._console.print(f"Recomputed the settlement of {', '.join(report.settlements)} to the cent.")

    def _print_settlement(self, settlement: Settlement) -> None:
        currency = self._auditor.get_cooperative().currency
        total_cents = sum(settlement.amounts.values()) + settlement.unallocated_cents
        table = Table(
            Column("Member", footer="Total"),
            Column("Applied", justify="right"),
            Column("Vetoed", justify="right"),
            Column("Amount", footer=format_amount(total_cents, currency), justify="right"),
            show_footer=True,
        )
        for member_id, cents in settlement.amounts.items():
            entries = self._auditor.iterate_entries(member_id, settlement.start_step, settlement.end_step)
            counts = Counter(entry.status for entry in entries)
            table.add_row(
                member_id, str(counts["applied"]), str(counts["vetoed"]), format_amount(cents, currency)
            )
        if settlement.unallocated_cents:
            table.add_row("(unallocated)", "", "", format_amount(settlement.unallocated_cents, currency))
        self._console.print(table)

    def _print_heading(self, text: str) -> None:
        self._console.line()
        self._console.rule(text, align="left")

    def _wait_for_version(self, version: int) -> None:
        self._wait_for_status(lambda status: status.model_version >= version)

    def _wait_for_status(self, predicate: Callable[[schemas.ClusterStatus], bool]) -> schemas.ClusterStatus:
        deadline = time.monotonic() + WAIT_TIMEOUT_SECONDS
        with self._console.status("") as spinner:
            while not predicate(status := self._auditor.get_status()):
                self._cluster.check_running(self._cluster.list_names("worker"))
                if time.monotonic() > deadline:
                    raise UnavailableError(f"no progress within {WAIT_TIMEOUT_SECONDS:.0f} s: {status}")
                spinner.update(
                    f"model version {status.model_version}, {status.steps_in_flight} steps in flight"
                )
                time.sleep(POLL_INTERVAL_SECONDS)
        return status
