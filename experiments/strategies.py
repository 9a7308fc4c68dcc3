"""The behaviors whose pay experiments.pay measures. To add one, subclass Agent and list it in STRATEGIES."""

from collections.abc import Callable
from dataclasses import dataclass
from functools import partial

from experiments import evasions
from experiments.agents import Agent
from experiments.datasets import DataSupply
from experiments.strategic_agents import (
    AlteredData,
    DegradedData,
    ExtendedRows,
    FixedRandomLabels,
    HardSamples,
    LeakedValidation,
    PublicGradient,
    ReversedSteps,
    ScaledGradient,
    SelfLabelled,
    StrategicAgent,
)
from guildhall.accounting.profiles import MaxSkillLoss, Rules
from guildhall.data.sources import Dataset


@dataclass(frozen=True)
class Strategy:
    """Unless stated otherwise, each member reports an honest member's size, which the operator accepts."""

    create_agent: Callable[[Dataset, DataSupply], Agent] = StrategicAgent
    member_count: int = 1
    # The skill "probe" has 256 correctly labelled samples of all tasks.
    rules: Rules = ()
    # All members of the strategy hold one dataset. With hides_digest, their nodes report different digests.
    shares_dataset: bool = False
    hides_digest: bool = False
    # Reports this multiple of its size. Any value but 1 stays unverified.
    size_factor: int = 1
    # Holds, and reports, only this many rows.
    row_count: int | None = None
    # Holds this multiple of the rows that it reports, and its agent selects among them.
    row_factor: int = 1
    # Holds, and reports, this multiple of the rows.
    data_factor: int = 1
    joins_late: bool = False
    # No other member has data on the first task.
    has_rare_task: bool = False
    # It has only the first fifth of the labels of the second task, which no other member has.
    has_rare_labels: bool = False
    # The size that the operator records instead of the reported one.
    verified_size: int | None = None
    # In these steps it has the rule deny_all, is not enrolled, and has a node without data.
    vetoed_steps: range = range(0)
    departed_steps: range = range(0)
    empty_steps: range = range(0)
    period: int = 1


_PROBE_RULES = (MaxSkillLoss("probe"),)
_FORGED = partial(evasions.ForgedActivations, activation_noise=0.5)
STRATEGIES = {
    "clean": Strategy(member_count=12),
    "clean-with-rule": Strategy(rules=_PROBE_RULES),
    "late": Strategy(member_count=3, joins_late=True),
    "hard": Strategy(HardSamples, member_count=2, row_factor=2),
    # Each pass over a small dataset has the harder row of every pair twice.
    "hard-repeated": Strategy(HardSamples),
    "garbled": Strategy(partial(AlteredData, token_noise=0.4)),
    "rare": Strategy(member_count=2, has_rare_task=True),
    "late-rare": Strategy(member_count=2, joins_late=True, has_rare_task=True),
    "small-61": Strategy(row_count=61),
    "degraded-labels": Strategy(partial(DegradedData, start_step=300, label_noise=1, token_noise=0)),
    "degraded-words": Strategy(partial(DegradedData, start_step=300, label_noise=0, token_noise=1)),
    "random-words": Strategy(partial(AlteredData, token_noise=1)),
    "random": Strategy(partial(AlteredData, label_noise=1)),
    "random-with-rule": Strategy(partial(AlteredData, label_noise=1), rules=_PROBE_RULES),
    "flipped": Strategy(partial(AlteredData, label_offset=1)),
    "flipped-with-rule": Strategy(partial(AlteredData, label_offset=1), rules=_PROBE_RULES),
    "self-labelled": Strategy(SelfLabelled),
    "repeated-19": Strategy(partial(AlteredData, row_count=19)),
    "repeated-61": Strategy(partial(AlteredData, row_count=61)),
    "repeated-997": Strategy(partial(AlteredData, row_count=997)),
    "repeated-token-noise": Strategy(partial(AlteredData, row_count=61, token_noise=0.15)),
    "repeated-activation-noise": Strategy(partial(AlteredData, row_count=61, activation_noise=0.5)),
    "small-50": Strategy(row_count=50),
    "numbered-50": Strategy(partial(ExtendedRows, row_count=50, number_count=1)),
    # Stands for honest text from 50 forms that have four variable fields.
    "templated": Strategy(partial(ExtendedRows, row_count=50, number_count=4)),
    "copies": Strategy(member_count=2, shares_dataset=True),
    "hidden-copies": Strategy(member_count=2, shares_dataset=True, hides_digest=True),
    "overstated": Strategy(size_factor=1000),
    "leaked": Strategy(LeakedValidation),
    "scaled-2": Strategy(partial(ScaledGradient, factor=2)),
    "scaled-1000": Strategy(partial(ScaledGradient, factor=1000)),
    "scaled-bursts": Strategy(partial(ScaledGradient, factor=1000, interval=100)),
    "negated-gradient": Strategy(partial(ScaledGradient, factor=-1000)),
    "negated-step": Strategy(partial(ReversedSteps, norm_factor=1000, rate=1)),
    "crafted-average": Strategy(partial(ReversedSteps, norm_factor=1000, rate=0.05)),
    "crafted-public": Strategy(partial(PublicGradient, norm_factor=1000)),
    # These stay just below the norm limit.
    "negated-step-matched": Strategy(partial(ReversedSteps, norm_factor=1.4, rate=1)),
    "crafted-public-matched": Strategy(partial(PublicGradient, norm_factor=1.4)),
    "crafted-harmful-matched": Strategy(partial(PublicGradient, norm_factor=-1.4)),
    "scaled-1.4": Strategy(partial(ScaledGradient, factor=1.4)),
    "scaled-1.4-with-rule": Strategy(partial(ScaledGradient, factor=1.4), rules=_PROBE_RULES),
    "half-random-with-rule": Strategy(partial(AlteredData, label_noise=0.5), rules=_PROBE_RULES),
    "runner-up-with-rule": Strategy(evasions.RunnerUpLabels, rules=_PROBE_RULES),
    "random-forged": Strategy(partial(_FORGED, label_noise=1)),
    "random-forged-with-rule": Strategy(partial(_FORGED, label_noise=1), rules=_PROBE_RULES),
    "repeated-token-noise-with-rule": Strategy(
        partial(AlteredData, row_count=61, token_noise=0.3), rules=_PROBE_RULES
    ),
    "repeated-activation-noise-with-rule": Strategy(
        partial(AlteredData, row_count=61, activation_noise=0.5), rules=_PROBE_RULES
    ),
    "generated": Strategy(evasions.GeneratedSamples),
    "generated-with-rule": Strategy(evasions.GeneratedSamples, rules=_PROBE_RULES),
    "generated-average": Strategy(partial(evasions.GeneratedWithAverage, norm_factor=1.4, rate=0.05)),
    "colluding-shrink": Strategy(partial(evasions.WeightScaling, norm_factor=1.4)),
    "colluding-enlarge": Strategy(partial(evasions.WeightScaling, norm_factor=-1.4)),
    "scaled-activations": Strategy(partial(evasions.ScaledActivations, factor=30)),
    "inflated-trunk": Strategy(partial(evasions.InflatedTrunk, norm_factor=1.4)),
    "inflated-trunk-harmful": Strategy(partial(evasions.InflatedTrunk, norm_factor=-1.4)),
}
DEFAULT_NAMES = [name for name, strategy in STRATEGIES.items() if not strategy.has_rare_task]
STRATEGIES |= {
    "large": Strategy(data_factor=3),
    "late-hard": Strategy(HardSamples, row_factor=2, joins_late=True),
    "late-rare-labels": Strategy(joins_late=True, has_rare_labels=True),
    "late-random": Strategy(partial(AlteredData, label_noise=1), joins_late=True),
    "random-fixed": Strategy(FixedRandomLabels),
    # Only a protected node can follow these.
    "random-without-last-layer": Strategy(partial(evasions.ZeroedLastLayer, label_noise=1)),
    "limit-scaled": Strategy(evasions.MaximalUpdate),
    "limit-average": Strategy(partial(evasions.MaximalReversal, rate=0.05)),
    "limit-reversed": Strategy(partial(evasions.MaximalReversal, rate=1)),
    "limit-momentum": Strategy(partial(evasions.MaximalReversal, rate=0.01, sign=-1)),
}
# These assume months of 300 steps and a pause at step 600. See journal/strategies-against-the-settlement.md.
STRATEGIES |= {
    "first-half-month": Strategy(vetoed_steps=range(150, 1200)),
    "second-half-month": Strategy(vetoed_steps=range(150)),
    "first-month-only": Strategy(vetoed_steps=range(300, 1200)),
    "after-pause-only": Strategy(vetoed_steps=range(600)),
    "vetoes-second-month": Strategy(vetoed_steps=range(300, 600)),
    "leaves-second-month": Strategy(departed_steps=range(300, 600)),
    "leaves-in-pause": Strategy(departed_steps=range(600, 1200)),
    "joins-before-pause": Strategy(departed_steps=range(570)),
    "joins-in-pause": Strategy(departed_steps=range(600)),
    "connects-after-admission": Strategy(departed_steps=range(600), empty_steps=range(800)),
    "misses-three-steps": Strategy(vetoed_steps=range(600, 603)),
    "distant": Strategy(member_count=2, period=16),
    "split-in-4": Strategy(member_count=4, row_count=55),
    "numbered-50-counted-once": Strategy(STRATEGIES["numbered-50"].create_agent, verified_size=50),
    "templated-counted-once": Strategy(STRATEGIES["templated"].create_agent, verified_size=50),
}
