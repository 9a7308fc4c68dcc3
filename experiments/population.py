"""A cooperative in which some members follow a strategy and the others form an honest background."""

from dataclasses import dataclass
from functools import partial

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from experiments.agents import Agent
from experiments.cooperative import Cooperative
from experiments.datasets import DataSupply, MemoryDataset
from experiments.strategic_agents import AlteredData
from experiments.strategies import STRATEGIES, Strategy
from guildhall.accounting.control import events
from guildhall.accounting.control.pay_rules import PayRules
from guildhall.accounting.control.quotas import allocate_batch
from guildhall.accounting.control.state import ControlState, Member, apply_events
from guildhall.accounting.manifest import Manifest, TrainingPolicy
from guildhall.accounting.profiles import DenyAll, MaxSkillGain, Profile
from guildhall.data.batch import Batch
from guildhall.data.sources import Dataset
from guildhall.formats.weights import Checkpoint
from guildhall.learning.evaluation import LossEvaluator
from guildhall.learning.update import create_second_moment
from guildhall.models.factory import build_model

FIRST_MONTH = "2027-01"
SKILL_SAMPLE_COUNT = 64
# The concentration of the Dirichlet distribution of a background member's task mix.
TASK_CONCENTRATION = 0.5


@dataclass(frozen=True)
class Population:
    cooperative: Cooperative
    # By member index.
    strategy_names: list[str]
    # These changes admit the members that join late.
    late_changes: list[events.Change]


def list_timed_changes(
    strategy: Strategy, member: Member, dataset: Dataset, step: int
) -> list[events.Change]:
    """Return the changes that begin or end one of the step ranges of strategy before step."""
    member_id, version = member.member_id, member.profile.version + 1
    report = events.NodeDataChanged(member_id, "node", dataset.sample_count, dataset.digest)
    transitions: list[tuple[range, events.Change, events.Change]] = [
        (strategy.empty_steps, replace(report, sample_count=0), report),
        (strategy.departed_steps, events.MemberRemoved(member_id), events.MemberAdmitted(member_id)),
        (
            strategy.vetoed_steps,
            events.ProfileEdited(member_id, version, (DenyAll(),)),
            events.ProfileEdited(member_id, version, ()),
        ),
    ]
    return [
        start_change if step in steps else end_change
        for steps, start_change, end_change in transitions
        if steps and step in (steps.start, steps.stop)
    ]


def equalize_quotas(control: ControlState, policy: TrainingPolicy) -> events.PolicyChanged:
    """Return policy with the largest target_batch_size at which equal sizes have equal quotas.

    Otherwise the rounding favors the lowest indexes, which belong to the clean members.
    """
    members = control.list_enrolled_members()
    sizes = [(member.sample_count, member.max_sample_count) for member in members]
    while True:
        quotas = allocate_batch(replace(control, policy=policy)).quotas.values()
        clean_quotas = {quota for size, quota in zip(sizes, quotas, strict=True) if size == sizes[0]}
        # A copy has the minimum quota, and so may differ by more.
        if max(clean_quotas) - 1 not in clean_quotas - {policy.min_quota}:
            return events.PolicyChanged(policy)
        policy = replace(policy, target_batch_size=policy.target_batch_size - 1)


def list_members(
    names: list[str], member_count: int, noisy_fraction: float, rule_fraction: float, supply: DataSupply
) -> list[tuple[str, Strategy]]:
    """Return each member's strategy in admission order. The fractions are of the background members.

    As in the reference workload, a fifth of the noisy members have random labels, and the rest 40% noise.
    """
    members = [(name, STRATEGIES[name]) for name in names for _ in range(STRATEGIES[name].member_count)]
    background_count = member_count - len(members)
    for index in range(background_count):
        label_noise = (index < noisy_fraction * background_count) * (1.0 if index % 5 == 4 else 0.4)
        rule = MaxSkillGain(supply.spec.tasks[index % len(supply.spec.tasks)].name)
        rules = (rule,) if supply.generator.random() < rule_fraction else ()
        name = "background" + "-noisy" * bool(label_noise) + "-with-rule" * bool(rules)
        members.append((name, Strategy(partial(AlteredData, label_noise=label_noise), rules=rules)))
    return sorted(members, key=lambda member: member[1].joins_late)


def create_population(
    members: list[tuple[str, Strategy]],
    supply: DataSupply,
    policy: TrainingPolicy,
    pay_rules: PayRules | None,
) -> Population:
    model = build_model(supply.spec)
    manifest = Manifest(
        name="experiment",
        model=model.spec,
        model_digest=model.digest,
        parameter_shapes=model.parameter_shapes,
        seed=model.spec.seed,
        first_month=FIRST_MONTH,
    )
    changes: list[events.Change] = [events.CooperativeCreated(manifest, policy, "pool")]
    if pay_rules:
        changes += events.PayRulesScheduled(pay_rules, FIRST_MONTH), events.PayRulesAdopted(FIRST_MONTH)
    probes = {"probe": supply.probe} | {
        task.name: supply.held_out[np.flatnonzero(supply.held_out.tasks == index)[:SKILL_SAMPLE_COUNT]]
        for index, task in enumerate(model.spec.tasks)
    }
    changes += (events.SkillRegistered(name, name, len(probe)) for name, probe in probes.items())
    late_changes: list[events.Change] = []
    agents: dict[str, Agent] = {}
    for (name, strategy), dataset in zip(members, _draw_datasets(members, supply), strict=True):
        member_id = f"{name}-{len(agents)}"
        agents[member_id] = strategy.create_agent(dataset, supply)
        (late_changes if strategy.joins_late else changes).extend(_admit_member(member_id, strategy, dataset))
    control = apply_events(None, (events.Event(*each) for each in enumerate(changes, 1)))
    # An event would be refused, because max_skill_loss needs a probe that the member owns.
    for member, (_, strategy) in zip(list(control.members.values()), members, strict=False):
        control.members[member.member_id] = replace(member, profile=Profile(1, strategy.rules))
    initial_samples = supply.pool[supply.generator.permutation(len(supply.pool))[:1024]]
    _, gradient = LossEvaluator(model, initial_samples).compute_gradient(model.initial_weights)
    cooperative = Cooperative(
        model=model,
        control=control,
        checkpoint=Checkpoint(create_second_moment(gradient), np.zeros(0, np.int64)),
        validation=LossEvaluator(model, supply.pool),
        skills={name: LossEvaluator(model, probe) for name, probe in probes.items()},
        agents=agents,
    )
    return Population(cooperative, [name for name, _ in members], late_changes)


def _draw_datasets(members: list[tuple[str, Strategy]], supply: DataSupply) -> list[Dataset]:
    task_count = len(supply.spec.tasks)
    is_rare = (np.arange(task_count) == 0) & any(strategy.has_rare_task for _, strategy in members)
    has_rare_labels = any(strategy.has_rare_labels for _, strategy in members)
    rare_label_count = max(1, len(supply.spec.tasks[1].labels) // 5)

    def filter_rows(strategy: Strategy, batch: Batch) -> NDArray[np.bool_]:
        return np.asarray(
            ((batch.tasks == 1) & (batch.labels < rare_label_count)) == strategy.has_rare_labels
        )

    latest_datasets: dict[str, Dataset] = {}
    datasets = []
    for name, strategy in members:
        if not (strategy.shares_dataset and name in latest_datasets):
            weights = (is_rare == strategy.has_rare_task).astype(float)
            if name not in STRATEGIES:
                weights *= supply.generator.dirichlet([TASK_CONCENTRATION] * task_count)
            if strategy.has_rare_labels:
                weights = np.eye(task_count)[1]
            arguments = weights.tolist(), strategy.row_factor * strategy.data_factor
            if has_rare_labels:
                latest_datasets[name] = supply.draw_filtered_dataset(
                    *arguments, partial(filter_rows, strategy)
                )
            else:
                latest_datasets[name] = supply.draw_dataset(*arguments)
        if strategy.row_count:
            rows = latest_datasets[name].read_batch(np.arange(strategy.row_count))
            latest_datasets[name] = MemoryDataset(rows)
        datasets.append(latest_datasets[name])
    return datasets


def _admit_member(member_id: str, strategy: Strategy, dataset: Dataset) -> list[events.Change]:
    digest = member_id if strategy.hides_digest else dataset.digest
    sample_count = dataset.sample_count // strategy.row_factor
    verified_size = strategy.verified_size or sample_count
    return [
        events.MemberAdmitted(member_id),
        events.NodeEnrolled(member_id, "node", ("serial",)),
        events.NodeDataChanged(member_id, "node", sample_count * strategy.size_factor, digest),
        events.SampleLimitChanged(member_id, verified_size if strategy.size_factor == 1 else None),
    ]
