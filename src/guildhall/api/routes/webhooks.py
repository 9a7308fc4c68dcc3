"""Each member's webhook."""

import time

from guildhall.api.context import RequestContext
from guildhall.api.operations import OperationGroup
from guildhall.api.webhooks import outbox as outboxes
from guildhall.api.webhooks.delivery import parse_url
from guildhall.api.webhooks.sender import decode_outbox
from guildhall.client.webhooks import decode_secret
from guildhall.errors import NotFoundError
from guildhall.ledger.keyspace import keys
from guildhall.ledger.keyspace.transactions import Delete, Get, Put
from guildhall.ledger.keyspace.write_guard import StaleReadError, create_revision_condition
from guildhall.schemas.webhooks import WebhookInfo, WebhookRequest

group = OperationGroup("members")


@group.add_operation("PUT", "/v1/members/{member_id}/webhook", ("operator",))
async def set_webhook(context: RequestContext, member_id: str, body: WebhookRequest) -> WebhookInfo:
    """Set or replace the member's webhook, and send it the event webhook.set."""
    member, key = context.view.control.get_member(member_id), keys.WEBHOOKS + member_id
    parse_url(body)
    decode_secret(body.secret)
    result = await context.store.run_transaction([], [Get(key)])
    previous = decode_outbox(result.values.get(key))
    if previous and context.guard.is_repeated:
        return _describe_webhook(previous)
    outbox = outboxes.set_webhook(previous, body, context.view, member, time.time())
    result = await context.store.run_transaction(
        [create_revision_condition(result, key)], [Put(key, keys.encode_value(outbox)), Get(key)]
    )
    if not result.succeeded:
        raise StaleReadError(key)
    context.services.webhooks.cache_outbox(member_id, result.values[key])
    return _describe_webhook(outbox)


@group.add_operation("GET", "/v1/members/{member_id}/webhook", ("operator", "member"))
async def get_webhook(context: RequestContext, member_id: str) -> WebhookInfo:
    """Return the member's webhook without its secret, and the state of its deliveries. 404 if it has none."""
    key = keys.WEBHOOKS + context.view.control.get_member(member_id).member_id
    result = await context.store.run_transaction([], [Get(key)])
    if not (outbox := decode_outbox(result.values.get(key))):
        raise NotFoundError(f"member_id={member_id!r} has no webhook")
    return _describe_webhook(outbox)


@group.add_operation("DELETE", "/v1/members/{member_id}/webhook", ("operator",))
async def remove_webhook(context: RequestContext, member_id: str) -> None:
    """Remove the member's webhook, and discard its pending events. Idempotent."""
    context.view.control.get_member(member_id)
    await context.store.run_transaction([], [Delete(keys.WEBHOOKS + member_id)])
    context.services.webhooks.cache_outbox(member_id, None)


def _describe_webhook(outbox: outboxes.Outbox) -> WebhookInfo:
    return WebhookInfo(
        url=outbox.webhook.url,
        allow_private_address=outbox.webhook.allow_private_address,
        node_timeout_seconds=outbox.webhook.node_timeout_seconds,
        pending_count=len(outbox.pending),
        delivered_count=outbox.delivered_count,
        dropped_count=outbox.dropped_count,
        last_error=outbox.last_error,
    )
