"""The output of the orchestrator's state machines."""

from dataclasses import dataclass

from guildhall.wire.step_messages import OrchestratorMessage


@dataclass(frozen=True)
class Send:
    """The driver must send each worker its messages in the order in which they were returned."""

    worker_names: tuple[str, ...]
    message: OrchestratorMessage
