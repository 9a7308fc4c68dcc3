"""Trains a cooperative in which some members follow strategies, and saves its entries for pay_report."""

from pathlib import Path
from typing import Annotated

import msgspec
import numpy as np
import torch
import typer

from experiments.datasets import ClincSupply, DataSupply, ModelOptions, SyntheticSupply
from experiments.population import create_population, equalize_quotas, list_members, list_timed_changes
from experiments.scoring import Scorer
from experiments.strategic_agents import predict_labels
from experiments.strategies import DEFAULT_NAMES, STRATEGIES
from experiments.trainer import Trainer
from guildhall.accounting.control.events import ProfileEdited
from guildhall.accounting.control.pay_rules import PayRules
from guildhall.accounting.entries import create_entries
from guildhall.accounting.manifest import TrainingPolicy
from guildhall.accounting.profiles import DenyAll
from guildhall.learning.evaluation import LossEvaluator
from guildhall.system.runtime import configure_allocator

SAVE_INTERVAL = 100
REDUCED_MODEL: ModelOptions = {"width": 48, "feed_forward_width": 96, "head_count": 3, "trunk_width": 64}


def run_experiment(
    output_file: Path,
    strategies: Annotated[list[str] | None, typer.Argument(help="Default: DEFAULT_NAMES.")] = None,
    clinc_directory: Annotated[Path | None, typer.Option(help="Train on this real text.")] = None,
    pay_rules: Annotated[str, typer.Option(help="JSON; null selects the rules of version 0.1.")] = "{}",
    failover_interval: Annotated[int | None, typer.Option(min=1, help="In steps.")] = None,
    seed: int = 1,
    step_count: int = 1500,
    join_step: int = 1000,
    member_count: int = 100,
    noisy_fraction: float = 0.125,
    rule_fraction: float = 0.0,
    reduced_model: bool = False,
    protected: Annotated[bool, typer.Option(help="Whether all members are protected.")] = False,
    mixed: Annotated[bool, typer.Option(help="Whether every second member is protected.")] = False,
    alone_step: Annotated[int | None, typer.Option(help="From this step on, only member 0 trains.")] = None,
    samples_per_member: int = 10,
    pool_size: int | None = None,
    validation_draw_size: int = 512,
    subset_size: int = 8,
    process_count: int = 1,
) -> None:
    """Rewrite output_file every 100 steps."""
    # A process that forks after using PyTorch's thread pool can deadlock.
    torch.set_num_threads(1)
    configure_allocator()
    options = REDUCED_MODEL if reduced_model else {}
    names = strategies or DEFAULT_NAMES
    factors = (STRATEGIES[name] for name in names)
    extra_count = sum((each.row_factor * each.data_factor - 1) * each.member_count for each in factors)
    supply: DataSupply = (
        ClincSupply(seed, options, clinc_directory, member_count + extra_count)
        if clinc_directory
        else SyntheticSupply(seed, options)
    )
    if pool_size:
        supply.pool = supply.pool[supply.generator.permutation(len(supply.pool))[:pool_size]]
    members = list_members(
        list(dict.fromkeys(["clean", *names])), member_count, noisy_fraction, rule_fraction, supply
    )
    policy = TrainingPolicy(
        target_batch_size=samples_per_member * len(members), validation_draw_size=validation_draw_size
    )
    population = create_population(
        members, supply, policy, msgspec.json.decode(pay_rules, type=PayRules | None)
    )
    model = population.cooperative.model
    held_out = LossEvaluator(model, supply.held_out)
    trainer = Trainer(
        population.cooperative,
        Scorer(population.cooperative.validation, seed, [subset_size], validation_draw_size),
        process_count,
    )
    trainer.protected_ids = set(population.cooperative.agents if protected else ())
    trainer.protected_ids |= set(list(population.cooperative.agents)[seed % 2 :: 2] if mixed else ())
    entries = create_entries(step_count * len(members)).reshape(step_count, -1)
    entries["member_index"] = np.arange(len(members))
    metrics, batch_sizes = [], []
    for step in range(step_count):
        for change in population.late_changes if step == join_step else ():
            trainer.apply_change(change, step)
        if step in (0, join_step):
            trainer.apply_change(equalize_quotas(trainer.control, policy), step)
        for member, (_, strategy) in zip(trainer.control.members.values(), members, strict=False):
            trainer.periods[member.member_id] = strategy.period
            dataset = population.cooperative.agents[member.member_id].dataset
            for change in list_timed_changes(strategy, member, dataset, step):
                trainer.apply_change(change, step)
        for member in trainer.control.list_enrolled_members()[1:] if step == alone_step else ():
            edit = ProfileEdited(member.member_id, member.profile.version + 1, (DenyAll(),))
            trainer.apply_change(edit, step)
        if failover_interval and step % failover_interval == 0:
            trainer.reset_inspector()
        result = trainer.run_step(step)
        step_entries = result.entries
        batch_sizes.append(result.batch_size)
        entries[step, step_entries["member_index"]] = step_entries
        if (step + 1) % SAVE_INTERVAL == 0 or step + 1 == step_count:
            accuracy = np.mean(
                predict_labels(model, trainer.weights, held_out.batch) == held_out.batch.labels
            )
            metrics.append((step, held_out.compute_loss(trainer.weights), accuracy))
            print(f"{step=} held_out_loss={metrics[-1][1]:.4f} {accuracy=:.4f}", flush=True)
            np.savez(
                output_file,
                entries=entries[: step + 1],
                metrics=metrics,
                batch_sizes=batch_sizes,
                names=population.strategy_names,
                pay_rules=pay_rules,
            )
    trainer.close()


if __name__ == "__main__":
    typer.run(run_experiment)
