"""guildhall status: the state of training and the health of the service."""

import rich
import typer
from rich.filesize import decimal
from rich.table import Table
from rich.text import Text

from guildhall.cli.connection import pass_client
from guildhall.cli.options import JsonOption, print_json
from guildhall.client import Client
from guildhall.schemas import ClusterHealth, ReplicaHealth

app = typer.Typer(add_completion=False)


@app.command()
@pass_client
def show_status(client: Client, as_json: JsonOption = False) -> None:
    """Show the state of training and the health of the cluster."""
    health = client.get_health()
    if as_json:
        print_json(health)
        return
    status, history = health.status, client.get_history(point_count=2)
    latest = history.points[-1]
    print(f"Training: {_describe_training(health)}")
    print(f"Model version: {latest.version}, validation loss {latest.validation_loss:.4f}")
    if history.steps_per_second is not None:
        print(f"Rate of the latest steps: {history.steps_per_second:.2f} per second")
    print(f"Leader: {status.leader or 'none'}, epoch {status.epoch}")
    print(f"Open month: {status.open_month}")
    print(f"Agents: {health.connected_agent_count} of {health.enrolled_node_count} connected")
    table = Table("Process", "State", "Model version", "Storage", "Full in")
    for replica in health.replicas:
        table.add_row(replica.name, *map(Text, _describe_replica(replica)))
    for worker in health.workers:
        table.add_row(worker.name, "up" if worker.is_connected else "unreachable")
    rich.print(table)


def _describe_training(health: ClusterHealth) -> str:
    status = health.status
    if not health.is_leader_alive:
        return "stopped: no orchestrator is sending heartbeats"
    if status.is_paused:
        return "paused by the operator"
    if status.pause_reason is not None:
        return f"paused: {status.pause_reason}"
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
