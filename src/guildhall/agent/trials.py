"""A protected node's part of a trial. It exists only with allow_trials.

The node answers at most one request per update, and only for its latest one that passed the rules in force.
"""

import asyncio
import logging

from guildhall.accounting.manifest import ModelSpec
from guildhall.accounting.profiles import describe_rules, list_summed_rules
from guildhall.formats.entries import MAX_TOTAL_RULE_COUNT
from guildhall.trials.measurement import AppliedUpdate
from guildhall.trials.process import TrialProcess
from guildhall.wire.agent_messages import TrialReply, TrialRequest, VisitKey

logger = logging.getLogger(__name__)


class TrialResponder:
    def __init__(self, spec: ModelSpec) -> None:
        self._process = TrialProcess(spec)
        self._updates: dict[VisitKey, AppliedUpdate] = {}

    def keep_update(self, visit: VisitKey, update: AppliedUpdate) -> None:
        self._updates = {visit: update}

    def start_reply(self, request: TrialRequest) -> "asyncio.Future[TrialReply]":
        """Call this on arrival, before the next visit replaces the update."""
        update = self._updates.pop(request.visit, None)
        measurement = None
        # Each of these rules discloses a number, so a trial may have no more of them than a profile.
        is_bounded = len(list_summed_rules(request.query.rules)) <= MAX_TOTAL_RULE_COUNT
        if update and is_bounded and not self._process.is_busy:
            rules = describe_rules(request.query.rules)
            logger.info("measuring step=%d for a trial of rules=%s", request.visit.identity.step, rules)
            measurement = self._process.start_measurement(request.query, update)

        async def create_reply() -> TrialReply:
            if measurement is None:
                return TrialReply(request.visit, None, is_skipped=True)
            return TrialReply(request.visit, await measurement)

        return asyncio.ensure_future(create_reply())

    def close(self) -> None:
        self._process.stop_process()
