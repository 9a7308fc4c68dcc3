"""Small models with task heads."""

from msgspec.structs import replace

from guildhall.accounting.manifest import Task
from tests.support.models import TEXT_SPEC, create_small_spec

TASKS = (
    Task("intent", ("billing", "delivery", "refund")),
    Task("entities", ("drug", "disease"), kind="token-tagging"),
    Task("codes", ("a", "b", "c", "d"), kind="multi-label"),
    Task("entailment", ("yes", "no"), kind="pair-classification"),
    Task("quality", kind="pair-regression", score_range=(0, 5)),
    Task("memory", kind="pair-embedding"),
    Task("archive", kind="masked-language-model"),
)
MIXED_SPEC = replace(TEXT_SPEC, tasks=TASKS, options=create_small_spec().options, vocabulary_size=256)
CAUSAL_SPEC = replace(MIXED_SPEC, tasks=(TASKS[0], Task("archive", kind="causal-language-model")))
