"""guildhall model change, and its reversal by `guildhall ledger restore`."""

import asyncio
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from guildhall.accounting.control.state import ControlState
from guildhall.accounting.manifest import Manifest, ModelSpec
from guildhall.cli.options import YesOption
from guildhall.cluster.admin import ADMIN_DIRECTORY, AdminDirectory
from guildhall.cluster.host import Host
from guildhall.cluster.layout import HOST_FILE, check_all_hosts_updated
from guildhall.cluster.spec import ClusterSpec
from guildhall.config import ServiceConfig, load_config
from guildhall.config.model_config import read_model, replace_model
from guildhall.errors import ConflictError

if TYPE_CHECKING:
    from guildhall.cluster.model_change import ChangePlan


def change_model(
    directory: Annotated[Path, typer.Argument(help="A local cluster, or the output of `deploy generate`.")],
    cooperative: Annotated[Path, typer.Option(help="A cooperative file with the new model.")],
    reset_weights: Annotated[
        bool, typer.Option("--reset-weights", help="Carry over no trained weights.")
    ] = False,
    is_confirmed: YesOption = False,
) -> None:
    """Move the running cooperative to another model. After an interruption, repeat the command.

    Of the cooperative file, only the model, the validation samples and the operator's skills apply.
    """
    spec = load_config(cooperative, ClusterSpec)
    config = AdminDirectory(directory / ADMIN_DIRECTORY).load_operator_config()
    control, is_reset_refused = asyncio.run(_change_ledger(config, spec, reset_weights, is_confirmed))
    print(f"The ledger has this model from version {control.first_model_version} on.")
    host_files = (*directory.glob(HOST_FILE), *sorted(directory.glob(f"hosts/*/{HOST_FILE}")))
    hosts = [Host(path.parent) for path in host_files]
    for host in hosts:
        _update_host(host, control)
    print("Members update each of their own nodes with: guildhall node update-model --config FILE")
    check_all_hosts_updated(hosts, [worker.name for worker in config.topology.workers])
    # Reported last, because the hosts of an interrupted command need their update in any case.
    if is_reset_refused:
        raise ConflictError(
            "--reset-weights had no effect in this run: it needs another model, and the weights that were "
            f"trained since version {control.first_model_version} remain. If you repeated an interrupted "
            "command, that command reset the weights at this version, and the change is now complete"
        )


async def _change_ledger(
    config: ServiceConfig, spec: ClusterSpec, reset_weights: bool, is_confirmed: bool
) -> tuple[ControlState, bool]:
    """Return the state with the model of spec, and whether trained weights remain despite reset_weights."""
    # Imported here, so that other commands do not load PyTorch.
    from guildhall.cluster.model_change import ModelChange
    from guildhall.ledger.client import LedgerClient

    async with LedgerClient(config.topology, config.tls) as ledger:
        view = await ledger.metadata.read_view()
        change = await asyncio.to_thread(
            ModelChange, spec, view.control.manifest, reset_weights=reset_weights
        )
        view = await ledger.metadata.read_view()
        if change.is_committed:
            if reset_weights and not await change.has_initial_weights(ledger.replicas, view.head):
                return view.control, True
            print("The ledger needs no change.")
            return view.control, False
        view.control.restore.require_reconciliation()
        _print_plan(await change.create_plan(ledger.replicas, view.head, view.control))
    # The prompt blocks the event loop, so no connection may be open.
    if not is_confirmed:
        typer.confirm("Workers and nodes stop training until they have the new model. Continue?", abort=True)
    async with LedgerClient(config.topology, config.tls) as ledger:
        return await change.commit_change(ledger), False


def _print_plan(plan: "ChangePlan") -> None:
    control = plan.control
    withheld_ids = [each.member_id for each in control.list_enrolled_members() if each.needs_confirmation]
    default_task_name = control.manifest.model.default_task_name
    print(f"Parameters with trained values: {plan.carried_parameter_count:,} of {len(plan.weights):,}")
    default_task = default_task_name or "none, so nodes leave them out"
    if control.manifest.model.has_task_heads:
        default_task = "the one that their columns suit; if several do, the one with is_default or none"
    print(f"Task of labelled rows that name none: {default_task}")
    print(f"Skills to register again: {', '.join(control.outdated_skills) or 'none'}")
    print(f"Members that must confirm their profile: {', '.join(withheld_ids) or 'none'}")


def revert_lost_model_change(host: Host, control: ControlState) -> None:
    """Give the host the model of a restored ledger, which refuses workers and agents with a later one."""
    models = (read_model(host.get_config_path(name)) for name in _list_model_users(host))
    if all(_is_model_of(model, control.manifest) for model in models):
        return
    print("The backup precedes a model change. Repeat `guildhall model change` once the ledger runs.")
    _update_host(host, control)


def _is_model_of(model: ModelSpec, manifest: Manifest) -> bool:
    """The specs can differ without a model change, such as by a host's own directory for the tokenizer."""
    if model == manifest.model:
        return True
    # Imported here, so that the usual restore does not load PyTorch.
    from guildhall.models.factory import build_stored_model

    return build_stored_model(model).digest == manifest.model_digest


def _list_model_users(host: Host) -> list[str]:
    return [*host.list_names("worker"), *host.list_names("agent")]


def _update_host(host: Host, control: ControlState) -> None:
    """Restart a process even if its file is current: an interrupted command may have written it."""
    names = _list_model_users(host)
    for name in names:
        replace_model(host.get_config_path(name), control.manifest.model, control.first_model_version)
    if restarted_names := host.restart_processes(names):
        print(f"Restarted {len(restarted_names)} workers and agents of {host.directory}.")
    elif names:
        print(f"Updated {host.directory}. Start its workers and agents with the new files of config/.")
