"""Train clinics, translators and archives together on a local cluster, settle a month and audit it."""

import argparse
import shutil
import tempfile
import time
from pathlib import Path

from write_data import write_data

from guildhall.accounting.audit.exports import audit_export
from guildhall.accounting.pay.money import format_amount
from guildhall.client import Client
from guildhall.cluster.local import LocalCluster
from guildhall.cluster.spec import ClusterSpec
from guildhall.config import load_config

REVENUE_CENTS = 9_000_000
PROGRESS_INTERVAL_STEPS = 50
POLL_INTERVAL_SECONDS = 0.5


def train_model(cluster: LocalCluster, client: Client, step_count: int) -> None:
    for version in *range(0, step_count, PROGRESS_INTERVAL_STEPS), step_count:
        while (status := client.get_status()).model_version < version:
            if status.is_paused:
                print(f"Training has paused: {status.pause_reason}")
                return
            cluster.check_running(cluster.list_names())
            time.sleep(POLL_INTERVAL_SECONDS)
        print(f"model version {version:3}   validation loss {client.get_model(version).validation_loss:.3f}")


def settle_month(client: Client) -> None:
    settlement = client.settle_month(client.get_status().open_month, REVENUE_CENTS, end_early=True)
    currency = client.get_cooperative().currency
    for member_id, cents in settlement.amounts.items():
        print(f"{member_id:20}{format_amount(cents, currency):>16}")


def audit_ledger(client: Client, path: Path) -> None:
    client.download_export(path)
    report = audit_export(path)
    months = ", ".join(report.settlements)
    print(f"The audit verified {report.head.model_version} steps and the settlement of {months}.")


def run_example(directory: Path, step_count: int) -> None:
    write_data(directory / "data")
    spec = load_config(
        Path(shutil.copy(Path(__file__).with_name("cooperative.toml"), directory)), ClusterSpec
    )
    with LocalCluster.create(directory / "cluster", spec) as cluster:
        cluster.start()
        with cluster.create_client("auditor") as auditor, cluster.create_client("treasurer") as treasurer:
            train_model(cluster, auditor, step_count)
            settle_month(treasurer)
            audit_ledger(auditor, directory / "ledger.export")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--directory", type=Path, help="keep the files in this new directory")
    parser.add_argument("--steps", type=int, default=400, help="steps to train before the settlement")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="guildhall-example-") as temporary_directory:
        run_example(arguments.directory or Path(temporary_directory), arguments.steps)


if __name__ == "__main__":
    main()
