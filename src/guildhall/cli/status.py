"""guildhall status: the state of training and the health of the service."""

from datetime import UTC, datetime

import msgspec
import rich
import typer
from rich.filesize import decimal
from rich.table import Column, Table
from rich.text import Text

from guildhall.accounting.control.months import load_time_zone
from guildhall.accounting.manifest import Manifest
from guildhall.accounting.steps.absences import LONG_ABSENCE_STEP_COUNT
from guildhall.cli.connection import pass_client
from guildhall.cli.losses import describe_loss
from guildhall.cli.options import JsonOption, print_json
from guildhall.client import Client
from guildhall.data.kinds import list_kinds
from guildhall.member.keys import describe_missing_keys
from guildhall.schemas import CertificateExpiry, ClusterHealth, ClusterStatus, ReplicaHealth
from guildhall.schemas.quality import QualityPoint, TaskQuality
from guildhall.transport.certificates import EXPIRY_WARNING_INTERVAL

app = typer.Typer(add_completion=False)

# More columns do not fit a terminal of 80 characters.
QUALITY_MONTH_COUNT = 2


@app.command()
@pass_client
def show_status(client: Client, as_json: JsonOption = False) -> None:
    """Show the state of training, the health of the cluster and the quality of each task."""
    health = client.get_health()
    if as_json:
        details = {"certificates": client.list_certificates(), "quality": client.get_quality(point_count=2)}
        print_json(msgspec.structs.asdict(health) | details)
        return
    status, history = health.status, client.get_history(point_count=2)
    latest = client.get_model(history.points[-1].version)
    print(f"Training: {_describe_training(health)}")
    if status.small_group_count:
        print(
            f"Warning: the latest step skipped {status.small_group_count:,} of its members, because it had "
            "fewer members than their nodes' min_member_count; see docs/privacy.md"
        )
    _print_stoppages(status)
    _print_missing_keys(client)
    for label, model in ("Model", latest), ("Best", client.get_best_model()):
        loss_text = describe_loss(model.validation_loss, model.version, model.measured_version)
        print(f"{label} version: {model.version}, {loss_text}")
    if history.steps_per_second is not None:
        print(f"Rate of the latest steps: {history.steps_per_second:.2f} per second")
    print(f"Leader: {status.leader or 'none'}, epoch {status.epoch}")
    print(f"Standby: {', '.join(health.standbys) or 'none; training stops if the leader fails'}")
    print(f"Open month: {status.open_month}")
    print(f"Agents: {health.connected_agent_count} of {health.enrolled_node_count} connected")
    _print_expiry_times(client.list_certificates())
    table = Table("Process", "State", "Model version", "Storage", "Full in")
    for replica in health.replicas:
        table.add_row(replica.name, *map(Text, _describe_replica(replica)))
    for worker in health.workers:
        table.add_row(worker.name, "up" if worker.is_connected else "unreachable")
    rich.print(table)
    _print_quality(client.get_quality(point_count=2).points, client.get_cooperative().manifest)


def _print_quality(points: list[QualityPoint], manifest: Manifest) -> None:
    if not points:
        return
    columns = list({point.month: point for point in points}.values())[-QUALITY_MONTH_COUNT:]
    time_zone = load_time_zone(manifest.time_zone)
    table = Table(Column("Task", overflow="fold"), "Metric", title="Held-out metric (and loss) by month")
    for point in columns:
        time = datetime.fromtimestamp(point.timestamp, time_zone)
        table.add_column(f"{point.month}\nversion {point.version}\n{time:%Y-%m-%d %H:%M}", justify="right")
    for kind in list_kinds(manifest.model):
        cells = (
            _describe_quality(point.tasks.get(kind.task.name), kind.held_out_metric_name) for point in columns
        )
        table.add_row(Text(kind.task.name), kind.held_out_metric_name, *cells)
    rich.print(table)


def _describe_quality(quality: TaskQuality | None, metric_name: str) -> str:
    if quality is None or quality.metric_name != metric_name:
        return "not measured"
    return f"{'-' if quality.metric is None else format(quality.metric, '.3f')} ({quality.loss:.3f})"


def _print_stoppages(status: ClusterStatus) -> None:
    if status.stopped_member_count:
        print(
            f"Warning: {status.stopped_member_count:,} of the members had no update applied in the last "
            f"{LONG_ABSENCE_STEP_COUNT} steps; see `guildhall step show` and `guildhall explain`"
        )
    if status.stopped_tasks:
        print(
            f"Warning: the model is not learning these tasks: {', '.join(status.stopped_tasks)}. "
            "Check that members with their data take part."
        )


def _print_missing_keys(client: Client) -> None:
    if member_id := client.get_identity().member_id:
        if not client.get_member(member_id).recovery_key:
            print(describe_missing_keys(member_id))
    elif member_count := sum(
        member.is_enrolled and not member.recovery_key for member in client.list_members()
    ):
        print(f"Members without keys, whose rules a token can remove: {member_count:,}; see docs/keys.md")


def _print_expiry_times(certificates: list[CertificateExpiry]) -> None:
    warning_time = datetime.now(UTC) + EXPIRY_WARNING_INTERVAL
    if certificates:
        print(f"Earliest expiry: {certificates[0].describe_expiry()}")
    if expiring_count := sum(certificate.expiry_time < warning_time for certificate in certificates):
        print(
            f"Warning: certificates with fewer than {EXPIRY_WARNING_INTERVAL.days} days left: "
            f"{expiring_count}; see `guildhall certificate list`"
        )


def _describe_training(health: ClusterHealth) -> str:
    status = health.status
    if not health.is_leader_alive:
        return "stopped: no orchestrator is sending heartbeats"
    if status.is_paused:
        return "paused by the operator"
    if status.pause_reason is not None:
        return f"paused: {status.pause_reason}"
    if warm_up := status.warm_up:
        units = {
            "workers": "workers loaded",
            "members": "members connected",
            "first_step": "results of the first step",
        }
        return f"warming up: {warm_up.completed_count} of {warm_up.total_count} {units[warm_up.stage]}"
    return f"running, steps in flight: {status.steps_in_flight}"


def _describe_replica(replica: ReplicaHealth) -> list[str]:
    if not replica.is_reachable:
        return ["unreachable"]
    return [
        replica.pause_reason or ("repairing" if replica.pending_repair_count else "up"),
        str(replica.model_version),
        decimal(replica.storage_bytes or 0),
        "" if replica.seconds_until_full is None else f"{replica.seconds_until_full / 3600:,.1f} hours",
    ]
