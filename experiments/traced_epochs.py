"""Production processes that also trace how epochs end and start, for failover_timeline.

Usage: python -m experiments.traced_epochs ROLE run --config FILE
"""

import sys
from typing import Any

from experiments.traced_processes import observe_calls, write_event
from guildhall.system.runtime import limit_thread_counts


def trace_worker() -> None:
    def observe_plan(kind: str, target: str, *, is_async: bool) -> None:
        def write_step(arguments: tuple[Any, ...], *_: Any) -> None:
            key = arguments[1].message.key
            write_event(kind, epoch=key.epoch, step=key.step)

        observe_calls(f"guildhall.worker.{target}", write_step, is_async=is_async)

    def write_snapshot(arguments: tuple[Any, ...], *_: Any) -> None:
        write_event("snapshot", epoch=arguments[0]._key.epoch, step=arguments[0]._key.step)

    observe_plan("start", "shard.Shard.start_step", is_async=False)
    observe_plan("collect", "collection.GradientCollector.collect_step", is_async=True)
    observe_plan("step", "training.EpochTrainer._run_step", is_async=True)
    observe_calls("guildhall.worker.model_frames.ModelFrames._get_snapshot", write_snapshot)


def trace_orchestrator() -> None:
    def observe_phase(name: str, target: str, *, is_async: bool = False) -> None:
        observe_calls(f"guildhall.{target}", lambda *_: write_event("phase", name=name), is_async=is_async)

    def write_commits(arguments: tuple[Any, ...], *_: Any) -> None:
        for scored in arguments[3]:
            write_event("commit", epoch=arguments[1], step=scored.draft.record.step)

    observe_phase("aborted", "orchestrator.pipeline.Pipeline.abort_steps")
    observe_phase("acquired", "ledger.training.leadership.Leadership.acquire_epoch", is_async=True)
    observe_phase("announced", "orchestrator.workers.WorkerPool.start_epoch")
    observe_phase("assigned", "orchestrator.membership.Membership.start_training")
    observe_calls("guildhall.orchestrator.storage.LedgerWriter.commit_group", write_commits, is_async=True)


if __name__ == "__main__":
    from guildhall.cli.main import main

    limit_thread_counts()
    if trace_role := {"worker": trace_worker, "orchestrator": trace_orchestrator}.get(sys.argv[1]):
        trace_role()
    main()
