"""The retention that follows from a committed state and the acknowledged changes after it."""

from guildhall.accounting.control.events import RetentionChanged
from guildhall.ledger.control.metadata import LedgerView
from guildhall.ledger.store.retention import Retention, RetentionPeriod, get_month_ends
from guildhall.ledger.store.state import LedgerState


def create_retention(view: LedgerView, state: LedgerState | None) -> Retention:
    """A policy applies from its acknowledgement: during a pause, no step could embed it."""
    head_version = view.head.model_version
    changes = [event.change for event in view.pending_events]
    policies = [change.retention for change in changes if isinstance(change, RetentionChanged)]
    periods = [RetentionPeriod(policy, head_version) for policy in policies or [view.control.retention]]
    if state:
        periods += [*state.past_retention, RetentionPeriod(state.control.retention, state.model_version)]
    # A month that ends after view was read ends at or after its head, so no period may reach further.
    return Retention(
        tuple(RetentionPeriod(period.policy, min(period.head_version, head_version)) for period in periods),
        get_month_ends(view.months),
        state.progress.retained_versions if state else frozenset(),
    )
