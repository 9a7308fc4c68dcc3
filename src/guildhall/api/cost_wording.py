"""The wording of a month's costs, for readers who are not engineers. No I/O."""

from guildhall.accounting.control.adjustments import Adjustment
from guildhall.accounting.pay.breakdown import Cost
from guildhall.api.explanations import SKIP_CAUSES
from guildhall.schemas.pay_schemas import BreakdownLine

_RELAX_RULE = "The rule worked as you set it. If you still have it, relaxing it can raise your pay."
_ASK_OPERATOR = "If you think that this is a mistake, ask the operator."

# By code: the label, in which {subject} stands for a quoted name after a space, and the advice.
_WORDING = {
    "deny_all": (
        "Your rule that refuses all training",
        "You earn nothing in steps in which your profile has deny_all.",
    ),
    "exclude_task": ("Vetoes by your rule that excludes the task{subject}", _RELAX_RULE),
    "max_skill_gain": ("Vetoes by your rule against improving the skill{subject}", _RELAX_RULE),
    "max_skill_loss": ("Vetoes by your rule against weakening the skill{subject}", _RELAX_RULE),
    "max_total_skill_gain": (
        "Vetoes by your limit on the total improvement of the skill{subject}",
        _RELAX_RULE,
    ),
    "max_update_norm": ("Vetoes by your limit on the size of a change to the model", _RELAX_RULE),
    "excluded_tasks": (
        "Rows left out because your profile excludes their task{subject}",
        "Replace those rows with rows of other tasks. If you only remove them, your quota can shrink with "
        "your data, and you then gain nothing. "
        "Unlabelled text is left out too, unless it names its task; see `guildhall node data`.",
    ),
    "absent": ("None of your machines was connected", "Keep the Guildhall agent running and online."),
    "caught_up": (
        "Samples of skipped steps that your machines supplied later",
        "They offset the cost of those steps, so a brief interruption costs you nothing.",
    ),
    "not_enrolled": ("You were not a member", "Only the training during your membership is paid."),
    "data_size": (
        "Your quota of samples per step, compared with the average member's",
        "A member with more distinct samples supplies more of each training step, up to a limit.",
    ),
    "unrecorded_length": (
        "Your quota, which counts your long samples like short ones",
        "Your size is verified, but your length is not. Ask the operator to record it with "
        "`guildhall member limit --tokens`.",
    ),
    "size_limit": (
        "Your quota, which follows a recorded size far below the size that your machines report",
        "Ask the operator to record your size again. It counts samples, as `guildhall node data` prints "
        "them, and a long row gives several samples.",
    ),
    "duplicate_dataset": (
        "Your quota, which omits files that another machine reported first",
        f"Supply data that no other member has. {_ASK_OPERATOR}",
    ),
    "unverified_size": (
        "The size of your data is not verified",
        "Ask the operator to verify and record the size, which raises your quota.",
    ),
    "sample_length": (
        "The verified length of your samples, compared with the cooperative's default",
        "Pay follows tokens. If your samples have become longer, ask the operator to verify them again.",
    ),
    "small_dataset": ("Discount for having very few rows", "Add more distinct rows."),
    "wrong_labels": (
        "Discount for labels that do not fit their texts, or for text of random words",
        "Check and correct your labels and texts.",
    ),
    "repeats": ("Discount for repeated rows", "Remove repeated rows."),
    "memorized_rows": (
        "Rows that the model already knows, so that they hardly change it",
        "Remove repeated rows, and add new ones.",
    ),
    "copies": ("Discount for rows that other members also sent", f"Remove shared rows. {_ASK_OPERATOR}"),
    "validation_overlap": (
        "Discount for rows that are among the cooperative's test samples",
        "Ask the operator which source to remove from your data.",
    ),
    "large_updates": (
        "Discount for unusually large changes to the model, or for a brief irregularity in your data",
        "A discount in a few steps needs no action. If it lasts, check that the agent is unmodified.",
    ),
    "score": (
        "How much your data helped the model, compared with the typical member's",
        "Scores count only against members with the same task, or if a discount or a task that the model "
        "has not learned puts your labels in doubt. Check your labels, or ask the operator to record your "
        "task.",
    ),
    "training_alone": (
        "The limit on pay for training while most other members were absent",
        "You are paid for at most 15% more attendance than the others had. Ask the operator to remove "
        "members that have stopped for good.",
    ),
    "rate_limit": (
        "The limit on pay per sample",
        "Pay per sample is limited, whatever score is measured. A discounted sample counts only in part.",
    ),
    "scaling": (
        "Scaling of all members' amounts, so that they add up to the revenue",
        "What some members lose goes to all members, and what some gain comes from all.",
    ),
    "unsampled": (
        "Not attributed, because only a sample of the steps was read",
        "The causes above can be larger than estimated, and rare ones can be missing.",
    ),
}


def describe_cost(cost: Cost, adjustment: Adjustment | None) -> BreakdownLine:
    """adjustment is the operator's decision that has caused cost, if its kind is adjustment."""
    kind, code, subject = cost.cause
    if kind == "adjustment" and adjustment:
        label = f"The operator's discount of {adjustment.discount_percent}%"
        label += f" on your training in {subject}" if subject else ""
        advice = f"The operator's reason: {adjustment.reason}"
    elif code in _WORDING:
        template, advice = _WORDING[code]
        label = template.format(subject=f' "{subject}"' if subject else "")
    else:
        label = f"Your machines were skipped ({code.replace('_', ' ')})"
        advice = SKIP_CAUSES[code][0].upper() + SKIP_CAUSES[code][1:]
    return BreakdownLine(
        kind=kind,
        code=code,
        subject=subject,
        cost_cents=cost.cents,
        step_count=cost.step_count,
        label=label,
        advice=advice,
    )
