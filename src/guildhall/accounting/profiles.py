"""Value profiles: immutable, versioned lists of declarative rules."""

from collections.abc import Iterable, Sequence
from typing import Annotated

from msgspec import Meta, Struct, to_builtins
from msgspec.structs import asdict

from guildhall.accounting.entries import Reason
from guildhall.accounting.manifest import Identifier

MAX_RULE_COUNT = 32
Limit = Annotated[float, Meta(ge=0, le=1e12)]


class MaxSkillGain(Struct, frozen=True, tag="max_skill_gain", forbid_unknown_fields=True):
    skill: Identifier
    limit: Limit = 0.0


class MaxSkillLoss(Struct, frozen=True, tag="max_skill_loss", forbid_unknown_fields=True):
    skill: Identifier
    limit: Limit = 0.0


class MaxTotalSkillGain(Struct, frozen=True, tag="max_total_skill_gain", forbid_unknown_fields=True):
    skill: Identifier
    # The bound keeps a total, in units of 1e-9, within 64 bits.
    limit: Annotated[float, Meta(ge=0, le=1e6)] = 0.0


class ExcludeTask(Struct, frozen=True, tag="exclude_task", forbid_unknown_fields=True):
    task: str


class MaxUpdateNorm(Struct, frozen=True, tag="max_update_norm", forbid_unknown_fields=True):
    limit: Limit


class DenyAll(Struct, frozen=True, tag="deny_all", forbid_unknown_fields=True):
    pass


Rule = MaxSkillGain | MaxSkillLoss | MaxTotalSkillGain | ExcludeTask | MaxUpdateNorm | DenyAll
SkillRule = MaxSkillGain | MaxSkillLoss | MaxTotalSkillGain
Rules = Annotated[tuple[Rule, ...], Meta(max_length=MAX_RULE_COUNT)]
VETO_REASONS = {
    MaxSkillGain: Reason.MAX_SKILL_GAIN,
    MaxSkillLoss: Reason.MAX_SKILL_LOSS,
    MaxUpdateNorm: Reason.MAX_UPDATE_NORM,
    DenyAll: Reason.DENY_ALL,
    ExcludeTask: Reason.EXCLUDE_TASK,
    MaxTotalSkillGain: Reason.MAX_TOTAL_SKILL_GAIN,
}


class Profile(Struct, frozen=True):
    """Every committed step from effective_step on uses this version or a later one."""

    version: int = 0
    rules: Rules = ()
    effective_step: int = 0


def describe_rule(rule: Rule) -> str:
    """Return text such as "max_skill_gain skill=pricing limit=0.0"."""
    fields = to_builtins(rule)
    return " ".join([fields.pop("type"), *(f"{name}={value}" for name, value in fields.items())])


def describe_rules(rules: Iterable[Rule]) -> str:
    return f"[{'; '.join(map(describe_rule, rules))}]"


def list_relaxed_rules(rules: Sequence[Rule], next_rules: Sequence[Rule]) -> list[Rule]:
    """Return the elements of rules that next_rules neither keeps nor tightens.

    Only a lower limit tightens a rule; a change of any other field relaxes it. deny_all stands for no other
    rule, because that rule and its total would be lost once deny_all is removed.
    """
    return [rule for rule in rules if not any(_implies_rule(next_rule, rule) for next_rule in next_rules)]


def _implies_rule(rule: Rule, other: Rule) -> bool:
    return type(rule) is type(other) and all(
        value <= getattr(other, name) if name == "limit" else value == getattr(other, name)
        for name, value in asdict(rule).items()
    )


def get_skill_names(rules: Iterable[Rule]) -> set[str]:
    return {rule.skill for rule in rules if isinstance(rule, SkillRule)}


def list_total_rules(rules: Iterable[Rule]) -> list[MaxTotalSkillGain]:
    """Element i of an entry's skill_gains belongs to element i of the result."""
    return [rule for rule in rules if isinstance(rule, MaxTotalSkillGain)]


def get_omitted_task_names(rules: Iterable[Rule]) -> set[str]:
    """Return the names of the tasks whose samples a node omits. A name that no task has omits nothing.

    A skill with the name of a task stands for that whole task. Under a total limit of 0, the task's samples
    would only get the rest of each update vetoed; see journal/task-rules.md.
    """
    names = set()
    for rule in rules:
        match rule:
            case ExcludeTask(task=name) | MaxTotalSkillGain(skill=name, limit=0):
                names.add(name)
    return names
