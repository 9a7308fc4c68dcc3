"""Trains protected members of several task kinds without a cluster, and reports what each would earn."""

import pickle
from dataclasses import replace
from pathlib import Path
from typing import Annotated

import numpy as np
import torch
import typer

from experiments.agents import Agent
from experiments.cooperative import Cooperative
from experiments.pay_report import settle_last_month
from experiments.population import FIRST_MONTH
from experiments.results import print_table
from experiments.scoring import Scorer
from experiments.task_data import TASKS, concatenate_batches, create_spec, read_split
from experiments.trainer import Trainer
from guildhall.accounting.control import events
from guildhall.accounting.control.pay_rules import PayRules
from guildhall.accounting.control.state import apply_events
from guildhall.accounting.entries import Entries
from guildhall.accounting.manifest import Manifest, ModelSpec, TrainingPolicy
from guildhall.accounting.steps.noise_floor import MINILM_NAME
from guildhall.data.batch import Batch, Indexes
from guildhall.data.kinds import get_kind, map_tasks
from guildhall.formats.weights import Checkpoint
from guildhall.learning.evaluation import LossEvaluator
from guildhall.learning.update import create_second_moment
from guildhall.models.factory import build_model
from guildhall.system.runtime import configure_allocator

POOL_ROWS_PER_TASK = 1000
REPORT_INTERVAL = 20

app = typer.Typer()


class BatchDataset:
    def __init__(self, batch: Batch, digest: str) -> None:
        self.sample_count, self.digest, self._batch = len(batch), digest, batch

    def read_batch(self, indexes: Indexes) -> Batch:
        return self._batch[indexes]


def alter_rows(spec: ModelSpec, rows: Batch, variant: str, generator: np.random.Generator) -> Batch:
    """Return the rows of a member with wrong or shortened data."""
    kind, is_token = get_kind(spec, int(rows.tasks[0])), rows.create_mask()
    match variant:
        case "":
            return rows
        case "random":
            return map_tasks(spec, rows, lambda *_: kind.randomize_targets(rows, generator) or rows)
        case "uniform-tags":
            tags = generator.integers(kind.count_outputs() or 1, size=rows.targets.shape, dtype=np.int32)
            return replace(rows, targets=np.where(rows.targets < 0, rows.targets, tags))
        case "no-tags":
            return replace(rows, targets=rows.targets.clip(max=0))
        case "shuffled-words":
            is_token[:, 0] = is_token[np.arange(len(rows)), rows.lengths - 1] = False
            rows.tokens[is_token] = generator.permutation(rows.tokens[is_token])
            return rows
        case "short":
            # Keeps the first third of each text, and the token that ends it.
            lengths = (rows.lengths + 1) // 3 + 1
            tokens = rows.tokens * (is_token := np.arange(rows.tokens.shape[1]) < lengths[:, None] - 1)
            tokens[np.arange(len(rows)), lengths - 1] = rows.tokens[np.arange(len(rows)), rows.lengths - 1]
            if kind.task.kind == "token-tagging":
                rows.targets[:, : is_token.shape[1]][~is_token] = -1
            return replace(rows, tokens=tokens, lengths=lengths)
    raise typer.BadParameter(f"{variant=} is unknown")


def create_cooperative(
    directory: Path, spec: ModelSpec, members: list[str], row_count: int, policy: TrainingPolicy
) -> Cooperative:
    model, generator = build_model(spec), np.random.default_rng(spec.seed)
    manifest = Manifest(
        name="experiment",
        model=spec,
        model_digest=model.digest,
        parameter_shapes=model.parameter_shapes,
        seed=spec.seed,
        first_month=FIRST_MONTH,
    )
    changes: list[events.Change] = [
        events.CooperativeCreated(manifest, policy, "pool"),
        events.PayRulesScheduled(PayRules(), FIRST_MONTH),
        events.PayRulesAdopted(FIRST_MONTH),
    ]
    rows = {task: read_split(directory, spec, task, "train", 20_000) for task in spec.tasks}
    rows = {task: batch[generator.permutation(len(batch))] for task, batch in rows.items()}
    agents = {}
    for index, member in enumerate(members):
        name, _, variant = member.partition(":")
        task, member_id = TASKS[name], f"member-{index}"
        own_rows, rows[task] = rows[task][:row_count], rows[task][row_count:]
        if len(own_rows) < row_count:
            raise typer.BadParameter(f"task={task.name!r} has too few rows for {row_count=}")
        agents[member_id] = Agent(BatchDataset(alter_rows(spec, own_rows, variant, generator), member_id))
        changes += (
            events.MemberAdmitted(member_id),
            events.NodeEnrolled(member_id, member_id, (member_id,)),
            events.NodeDataChanged(member_id, member_id, row_count, member_id),
        )
    pool = concatenate_batches(
        [
            read_split(directory, spec, task, "validation", POOL_ROWS_PER_TASK)[:POOL_ROWS_PER_TASK]
            for task in spec.tasks
        ]
    )
    pool = pool[generator.permutation(len(pool))]
    _, gradient = LossEvaluator(model, pool[:512]).compute_gradient(model.initial_weights)
    return Cooperative(
        model=model,
        control=apply_events(None, (events.Event(*each) for each in enumerate(changes, 1))),
        checkpoint=Checkpoint(
            create_second_moment(gradient, model.moment_part_starts, model.moment_factor),
            np.zeros(0, np.int64),
        ),
        validation=LossEvaluator(model, pool),
        skills={},
        agents=agents,
    )


@app.command("train")
def train_members(
    data_directory: Path,
    output_file: Path,
    members: Annotated[list[str], typer.Argument(help="A key of TASKS, and optionally :VARIANT.")],
    model_name: str = MINILM_NAME,
    sequence_length: int = 192,
    row_count: int = 800,
    quota: Annotated[int | None, typer.Option(help="Default: the product's.")] = None,
    step_count: int = 200,
    draw_size: int = 128,
    protected: bool = True,
    seed: int = 1,
    process_count: int = 1,
) -> None:
    """Rewrite output_file and print the tasks' losses every 20 steps."""
    torch.set_num_threads(1)
    configure_allocator()
    names = list(dict.fromkeys(member.partition(":")[0] for member in members))
    spec = create_spec(names, model_name, sequence_length, seed)
    cooperative = create_cooperative(
        data_directory, spec, members, row_count, TrainingPolicy(max_quota=quota)
    )
    trainer = Trainer(cooperative, Scorer(cooperative.validation, seed, [4], draw_size), process_count)
    trainer.protected_ids = set(cooperative.agents if protected else ())
    held_out = LossEvaluator(cooperative.model, cooperative.validation.batch[: 128 * len(names)])
    entries, states = [], []
    for step in range(step_count):
        entries.append(trainer.run_step(step).entries)
        if (step + 1) % REPORT_INTERVAL == 0:
            losses, tasks = held_out.compute_sample_losses_float32(trainer.weights), held_out.batch.tasks
            print(
                step + 1,
                *(f"{name}={losses[tasks == i].mean():.3f}" for i, name in enumerate(names)),
                flush=True,
            )
            states.append((trainer.weights, trainer.checkpoint.second_moment))
            output_file.write_bytes(pickle.dumps((members, np.stack(entries), spec, states)))
    trainer.close()


@app.command("report")
def print_report(step_ranges: str, run_file: Path) -> None:
    """step_ranges has the form 0:100,100:200, with one range per month. Pay is relative to the median."""
    members, entries, *_ = pickle.loads(run_file.read_bytes())
    months = [(int(start), int(end)) for start, end in (each.split(":") for each in step_ranges.split(","))]
    is_honest = np.array([":" not in member for member in members])
    for index, (start, end) in enumerate(months):
        amounts = settle_last_month(entries, months[: index + 1], "smoothed", PayRules())
        month: Entries = entries[start:end]
        columns = {
            "Pay, %": 100 * amounts / np.median(amounts[is_honest]),
            "Score per sample": month["score"].sum(0) / month["sample_count"].sum(0),
            "Norm, thousandths": 1000 * month["update_norm"].mean(0),
            "Label product": month["label_product"].mean(0),
            "Wrong labels, %": 100
            * month["wrong_label_weight"].sum(0)
            / month["label_weight"].sum(0).clip(1),
            "Discount, %": month["discount"].mean(0) / 10,
            "For its norm": month["norm_discount"].mean(0) / 10,
        }
        rows = (
            [member, *(f"{values[i]:.0f}" for values in columns.values())] for i, member in enumerate(members)
        )
        print_table([f"Steps {start} to {end}", *columns], rows)


if __name__ == "__main__":
    app()
