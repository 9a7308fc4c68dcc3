"""Writes each update that the node sends to its visit log, for `guildhall proof verify`."""

from guildhall.accounting.steps.skill_totals import name_gains
from guildhall.proofs.visit_log import LoggedVisit, VisitLog, hash_skill_values
from guildhall.wire.agent_messages import (
    BackwardReply,
    BackwardRequest,
    FirstRequest,
    ForwardReply,
    ForwardRequest,
    LocalReply,
    LocalRequest,
    ShareReply,
    ShareRequest,
    VisitRequest,
)
from guildhall.wire.step_messages import Message


class UpdateLogger:
    def __init__(self, log: VisitLog) -> None:
        self._log = log
        # The path of the split visit whose gradient the node has yet to send.
        self._split_visit: LoggedVisit | None = None

    def log_reply(self, request: VisitRequest, reply: Message) -> None:
        """Call this before reply is sent. A reply without an update is not logged."""
        match request:
            case ForwardRequest() if isinstance(reply, ForwardReply):
                self._split_visit = _describe_visit(request)
            case BackwardRequest() if isinstance(reply, BackwardReply) and self._split_visit:
                self._log.append_visit(self._split_visit)
            case LocalRequest() if isinstance(reply, LocalReply):
                self._log.append_visit(_describe_visit(request))
            case ShareRequest() if isinstance(reply, ShareReply):
                visit = _describe_visit(request)._replace(
                    totals_hash=hash_skill_values(request.skill_totals),
                    gains_hash=hash_skill_values(name_gains(request.profile.rules, reply.skill_gains)),
                )
                self._log.append_visit(visit)


def _describe_visit(request: FirstRequest) -> LoggedVisit:
    step, attempt = request.visit.identity.step, request.visit.attempt
    return LoggedVisit(step, request.node_index, request.sample_start, request.sample_count, attempt)
