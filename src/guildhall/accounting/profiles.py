"""Value profiles: immutable, versioned lists of declarative rules."""

import hashlib
from collections.abc import Iterable, Mapping, Sequence
from typing import Annotated

from msgspec import UNSET, Meta, Struct, UnsetType, to_builtins
from msgspec.structs import asdict, force_setattr

from guildhall.accounting.entries import Reason
from guildhall.accounting.manifest import Identifier
from guildhall.errors import InvalidInputError

# deny_all does not count.
MAX_RULE_COUNT = 32
# Appended to a skill's name, these name the two parts of its probe. No identifier contains a slash.
PROJECTION_SUFFIX = "/projection"
HELD_OUT_SUFFIX = "/held-out"
# Leaves a held-out row even if half of the rows only fit a head.
MIN_PROJECTED_SAMPLE_COUNT = 16
# An update that a projected rule rejects is projected again with a larger margin, up to this many times.
MAX_MARGIN_EXPONENT = 3
Limit = Annotated[float, Meta(ge=0, le=1e12)]


class MaxSkillGain(Struct, frozen=True, tag="max_skill_gain", forbid_unknown_fields=True):
    skill: Identifier
    limit: Limit = 0.0
    # The update is first projected off the gradient of a part of the probe, on which the rule then decides.
    # That keeps most of the pay, but needs a signature: other rows can gain. See journal/projection.md.
    is_projected: bool | UnsetType = UNSET

    def __post_init__(self) -> None:
        # A rule without projection keeps the encoding of earlier releases, whose clients refuse other fields.
        if self.is_projected is False:
            force_setattr(self, "is_projected", UNSET)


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
Rules = Annotated[tuple[Rule, ...], Meta(max_length=MAX_RULE_COUNT + 1)]
# A request can exceed the limit of a profile, so that its deny_all can still be stored.
RequestedRules = Annotated[tuple[Rule, ...], Meta(max_length=4 * MAX_RULE_COUNT)]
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


def require_rule_count(rules: Sequence[Rule]) -> None:
    if (rule_count := len(rules) - (DenyAll() in rules)) > MAX_RULE_COUNT:
        raise InvalidInputError(f"the profile has {rule_count=}; the limit is {MAX_RULE_COUNT}, and deny_all")


def list_relaxed_rules(rules: Sequence[Rule], next_rules: Sequence[Rule]) -> list[Rule]:
    """Return the rules for which an edit from rules to next_rules needs a signature."""
    return [*list_dropped_rules(rules, next_rules), *list_new_projections(rules, next_rules)]


def list_new_projections(rules: Sequence[Rule], next_rules: Sequence[Rule]) -> list[MaxSkillGain]:
    """Even an added projection is a relaxation: it changes an update, which other rules may then pass."""
    skills = {rule.skill for rule in list_projected_rules(rules)}
    return [rule for rule in list_projected_rules(next_rules) if rule.skill not in skills]


def list_dropped_rules(rules: Sequence[Rule], next_rules: Sequence[Rule]) -> list[Rule]:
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
    return [rule for rule in rules if isinstance(rule, MaxTotalSkillGain)]


def list_projected_rules(rules: Iterable[Rule]) -> list[MaxSkillGain]:
    return [rule for rule in rules if isinstance(rule, MaxSkillGain) and rule.is_projected]


def list_summed_rules(rules: Iterable[Rule]) -> list[MaxTotalSkillGain | MaxSkillGain]:
    """Return the rules that have a running total. Element i of an entry's skill_gains is for element i."""
    return [
        rule
        for rule in rules
        if isinstance(rule, MaxTotalSkillGain) or (isinstance(rule, MaxSkillGain) and rule.is_projected)
    ]


def get_total_name(rule: MaxTotalSkillGain | MaxSkillGain) -> str:
    """The total of a projected rule has the gains on the rows that neither it nor its projection uses."""
    return rule.skill + HELD_OUT_SUFFIX if isinstance(rule, MaxSkillGain) else rule.skill


def get_probe_name(rule: SkillRule) -> str:
    """Return the name of the rows on which rule decides. For a whole probe, that is the skill's name."""
    is_projected = isinstance(rule, MaxSkillGain) and rule.is_projected
    return rule.skill + PROJECTION_SUFFIX if is_projected else rule.skill


def get_probe_names(rules: Iterable[Rule]) -> set[str]:
    return {get_probe_name(rule) for rule in rules if isinstance(rule, SkillRule)}


def get_probe_skill(probe_name: str) -> str:
    return probe_name.partition("/")[0]


def compute_projection_key(rules: Iterable[Rule], probes: Mapping[str, str]) -> bytes:
    """Identify the probes off which rules project, by their SHA-256 in probes. Empty without a projection."""
    digests = sorted({probes[rule.skill] for rule in list_projected_rules(rules)})
    return hashlib.sha256(" ".join(digests).encode()).digest() if digests else b""


def get_omitted_task_names(rules: Iterable[Rule]) -> set[str]:
    """Return the names of the tasks whose samples a node omits. A name that no task has omits nothing.

    A skill with the name of a task stands for that whole task. Under a total limit of 0, the task's samples
    would only get the rest of each update vetoed; see journal/task-rules.md. A projection would remove only
    what they teach about the probe's own rows.
    """
    names = set()
    for rule in rules:
        match rule:
            case (
                ExcludeTask(task=name)
                | MaxTotalSkillGain(skill=name, limit=0)
                | MaxSkillGain(skill=name, limit=0, is_projected=True)
            ):
                names.add(name)
    return names
