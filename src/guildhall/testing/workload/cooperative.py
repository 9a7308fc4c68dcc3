"""Turns a workload into the members, data and rules of a cluster. Its seed determines all of them."""

import random
from typing import Any

from msgspec.structs import replace

from guildhall.accounting.manifest import ModelSpec
from guildhall.accounting.profiles import (
    DenyAll,
    ExcludeTask,
    MaxSkillGain,
    MaxTotalSkillGain,
    MaxUpdateNorm,
    Rule,
)
from guildhall.cluster.spec import ClusterSpec, MemberSpec, SkillSpec, SyntheticProbe, SyntheticValidation
from guildhall.config import Disclosure, SyntheticSource
from guildhall.data.synthetic import SYNTHETIC_TASKS
from guildhall.testing.workload.spec import Cohort, RuleMix, RuleType, Workload

UNREACHABLE_GAIN = 1e6


def create_cluster_spec(workload: Workload) -> ClusterSpec:
    service = workload.service
    overrides: dict[str, dict[str, Any]] = {role: dict(values) for role, values in service.overrides.items()}
    own_skills = (
        skill
        for member_id, cohort in workload.get_member_cohorts().items()
        for skill in _create_own_skills(workload, member_id, cohort)
    )
    return ClusterSpec(
        model=ModelSpec(
            factory=workload.model_factory,
            options=workload.model_options,
            tasks=workload.list_tasks(),
            tokenizer=workload.tokenizer,
            vocabulary_size=workload.vocabulary_size,
            sequence_length=workload.sequence_length,
            seed=workload.seed,
        ),
        validation=SyntheticValidation(
            seed=workload.seed,
            sample_count=workload.validation_sample_count,
            min_length=workload.min_sample_length,
        ),
        members=create_members(workload),
        skills=(*_create_skills(workload), *own_skills),
        # A run measures and checks steps until its end, however little they improve the model.
        policy=replace(workload.policy, pause_on_convergence=False),
        seed=workload.seed,
        overrides=overrides,
        replica_count=service.replica_count,
        orchestrator_count=service.orchestrator_count,
        api_count=service.api_count,
        worker_count=service.worker_count,
    )


def create_members(workload: Workload) -> tuple[MemberSpec, ...]:
    generator = workload.create_generator("members")
    cohorts = workload.get_member_cohorts()
    rule_counts = _draw_rule_counts(workload.rules, list(cohorts), generator)
    return tuple(
        MemberSpec(
            member_id=member_id,
            region=cohort.region,
            disclosure=Disclosure.PROTECTED if cohort.is_protected else None,
            nodes=_draw_nodes(workload, cohort, generator),
            rules=create_own_rules(workload, member_id, cohort)
            or draw_rules(workload.rules, rule_counts.get(member_id, 0), generator),
        )
        for member_id, cohort in cohorts.items()
    )


def create_own_rules(workload: Workload, member_id: str, cohort: Cohort) -> tuple[Rule, ...]:
    skills = _create_own_skills(workload, member_id, cohort)
    return tuple(MaxSkillGain(skill.name, UNREACHABLE_GAIN) for skill in skills)


def draw_rules(mix: RuleMix, rule_count: int, generator: random.Random) -> tuple[Rule, ...]:
    """Return rule_count rules, no two of which name the same skill."""
    rules = []
    for skill_index in generator.sample(range(mix.skill_count), rule_count):
        candidates: dict[RuleType, Rule] = {
            "max_skill_gain": MaxSkillGain(_get_skill_name(skill_index), mix.skill_gain_limit),
            "projected_skill_gain": MaxSkillGain(_get_skill_name(skill_index), mix.skill_gain_limit, True),
            "max_total_skill_gain": MaxTotalSkillGain(_get_skill_name(skill_index), mix.skill_gain_limit),
            "exclude_task": ExcludeTask(SYNTHETIC_TASKS[skill_index % len(SYNTHETIC_TASKS)].name),
            "max_update_norm": MaxUpdateNorm(mix.update_norm_limit),
            "deny_all": DenyAll(),
        }
        rules.append(
            candidates[generator.choices(list(mix.type_weights), list(mix.type_weights.values()))[0]]
        )
    return tuple(rules)


def _draw_rule_counts(mix: RuleMix, member_ids: list[str], generator: random.Random) -> dict[str, int]:
    holder_ids = generator.sample(member_ids, round(mix.member_fraction * len(member_ids)))
    total_count = round(mix.rules_per_member * len(holder_ids))
    return {
        member_id: len(range(index, total_count, len(holder_ids)))
        for index, member_id in enumerate(holder_ids)
    }


def _draw_nodes(workload: Workload, cohort: Cohort, generator: random.Random) -> tuple[SyntheticSource, ...]:
    task_weights = cohort.task_weights or tuple(
        generator.gammavariate(cohort.task_concentration, 1.0) for _ in SYNTHETIC_TASKS
    )
    size_ratio = cohort.max_node_gigabytes / cohort.min_node_gigabytes
    min_sample_count = cohort.min_node_gigabytes * 1e9 / workload.bytes_per_sample
    return tuple(
        SyntheticSource(
            seed=generator.getrandbits(62),
            sample_count=max(1, round(min_sample_count * size_ratio ** generator.random())),
            task_weights=task_weights,
            label_noise=cohort.label_noise,
            distinct_sample_count=cohort.distinct_sample_count,
            min_length=workload.min_sample_length,
        )
        for _ in range(cohort.nodes_per_member)
    )


def _get_skill_name(skill_index: int) -> str:
    repetition, task_index = divmod(skill_index, len(SYNTHETIC_TASKS))
    return SYNTHETIC_TASKS[task_index].name + (f"-{repetition + 1}" if repetition else "")


def _create_skills(workload: Workload) -> tuple[SkillSpec, ...]:
    return tuple(
        SkillSpec(
            name=_get_skill_name(index),
            probe=SyntheticProbe(
                task_index=index % len(SYNTHETIC_TASKS),
                seed=workload.seed + index,
                sample_count=workload.rules.probe_sample_count,
                min_length=workload.min_sample_length,
            ),
            has_own_labels=index >= workload.rules.skill_count - workload.rules.own_label_skill_count,
        )
        for index in range(workload.rules.skill_count)
    )


def _create_own_skills(workload: Workload, member_id: str, cohort: Cohort) -> list[SkillSpec]:
    generator = workload.create_generator("skills", member_id)
    return [
        SkillSpec(
            name=f"{member_id}-skill-{index}",
            probe=SyntheticProbe(
                task_index=index % len(SYNTHETIC_TASKS),
                seed=generator.getrandbits(62),
                sample_count=cohort.own_probe_sample_count,
                min_length=workload.min_sample_length,
            ),
            owner_id=member_id,
        )
        for index in range(cohort.own_skill_count)
    ]
