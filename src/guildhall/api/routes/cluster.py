"""The state of the cluster, and the operator's controls over training."""

from guildhall import schemas
from guildhall.accounting.control import events
from guildhall.accounting.manifest import RetentionPolicy, TrainingPolicy
from guildhall.api.access import ALL_ROLES, READERS
from guildhall.api.context import RequestContext
from guildhall.api.operations import OperationGroup
from guildhall.api.setting_versions import compute_setting_version, require_base_version
from guildhall.api.tickets import Ticket
from guildhall.ledger.control.admission import ChangeAdmission
from guildhall.ledger.replication.replica_messages import ReplicaStatus

group = OperationGroup("cluster")


@group.add_operation("GET", "/v1/status", READERS)
async def get_status(context: RequestContext) -> schemas.ClusterStatus:
    """Return the committed model version, the open month and the leader, all from one ledger revision."""
    view = context.view
    return schemas.ClusterStatus(
        model_version=view.head.model_version,
        open_month=view.open_month,
        leader=view.leader,
        steps_in_flight=view.steps_in_flight,
        epoch=view.epoch,
        is_paused=view.control.is_paused,
        pause_reason=context.services.monitor.get_pause_reason(view),
        warm_up=view.leader_status.warm_up,
        small_group_count=view.leader_status.small_group_count,
        stopped_member_count=view.leader_status.stopped_member_count,
        stopped_tasks=view.leader_status.stopped_tasks,
    )


@group.add_operation("GET", "/v1/health", READERS)
async def get_health(context: RequestContext) -> schemas.ClusterHealth:
    """Return the replicas as this server last polled them, and the workers as the leader last reported."""
    services, leader_status = context.services, context.view.leader_status
    return schemas.ClusterHealth(
        status=await get_status(context),
        is_leader_alive=context.view.leader is not None and not services.monitor.is_heartbeat_overdue,
        standbys=services.monitor.list_standbys(context.view.leader),
        replicas=[
            _describe_replica(replica.name, services.monitor.replica_statuses.get(replica.name))
            for replica in services.topology.replicas
        ],
        workers=[
            schemas.WorkerHealth(worker.name, worker.name in leader_status.live_workers)
            for worker in services.topology.workers
        ],
        connected_agent_count=leader_status.agent_count,
        enrolled_node_count=sum(
            bool(node.certificate_serials)
            for member in context.view.control.list_enrolled_members()
            for node in member.nodes.values()
        ),
    )


@group.add_operation("GET", "/v1/cooperative", ALL_ROLES)
async def get_cooperative(context: RequestContext) -> schemas.Cooperative:
    """Return the cooperative's manifest and policies, and the workers to which agents connect."""
    control = context.view.control
    return schemas.Cooperative(
        manifest=control.manifest,
        currency_decimal_count=control.currency.decimal_count,
        policy=control.policy,
        retention=control.retention,
        validation_set=control.validation_set,
        member_count=len(control.list_enrolled_members()),
        workers=context.services.topology.workers,
        first_model_version=control.first_model_version,
        policy_version=compute_setting_version(control.policy),
        retention_version=compute_setting_version(control.retention),
    )


@group.add_operation("POST", "/v1/tickets", ALL_ROLES)
async def create_ticket(context: RequestContext) -> schemas.WriteTicket:
    """Return a ticket for one write, so that a delayed attempt of it cannot override a later write.

    Send the header `Guildhall-Ticket: TICKET.N` with attempt number N of that write.
    """
    return schemas.WriteTicket(Ticket.create(context.view).format_request())


@group.add_operation("PUT", "/v1/training/pause", ("operator",))
async def set_paused(context: RequestContext, body: schemas.PauseState) -> schemas.PauseState:
    """Pause or resume training. Steps that are in flight still commit.

    Resuming also ends a pause on convergence, and admits further changes if too many are waiting.
    """
    if body.is_paused != context.view.control.is_paused or (
        not body.is_paused and await _needs_resumption(context)
    ):
        await context.append_change(events.PauseChanged(body.is_paused))
    return body


@group.add_operation("PUT", "/v1/training/policy", ("operator",))
async def set_policy(
    context: RequestContext, body: TrainingPolicy, base_version: str | None = None
) -> TrainingPolicy:
    """Replace the training policy from the next step that begins. An omitted field takes its default.

    A change gets 409 if base_version is given and is not the cooperative's policy_version.
    """
    control = context.view.control
    body.validate_task_names(control.manifest.model, control.policy.task_weights)
    if body != control.policy:
        require_base_version(control.policy, base_version)
        await context.append_change(events.PolicyChanged(body))
    return body


@group.add_operation("PUT", "/v1/training/retention", ("operator",))
async def set_retention(
    context: RequestContext, body: RetentionPolicy, base_version: str | None = None
) -> RetentionPolicy:
    """Replace the retention policy. Replicas permanently delete the model versions that it does not keep.

    A change gets 409 if base_version is given and is not the cooperative's retention_version.
    """
    if body != context.view.control.retention:
        require_base_version(context.view.control.retention, base_version)
        await context.append_change(events.RetentionChanged(body))
    return body


async def _needs_resumption(context: RequestContext) -> bool:
    if ChangeAdmission(context.view.control, context.view.pending_events).needs_resumption:
        return True
    progress = await context.ledger.replicas.get_progress(context.view.head)
    return progress.has_converged(context.view.control)


def _describe_replica(name: str, status: ReplicaStatus | None) -> schemas.ReplicaHealth:
    if status is None:
        return schemas.ReplicaHealth(name=name, is_reachable=False)
    return schemas.ReplicaHealth(
        name=name,
        is_reachable=True,
        model_version=status.model_version,
        storage_bytes=status.storage_bytes,
        seconds_until_full=status.seconds_until_full,
        pause_reason=status.pause_reason,
        pending_repair_count=status.pending_repair_count,
    )
