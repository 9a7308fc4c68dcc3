"""Models that have a masked-token task between two classification tasks."""

from msgspec.structs import replace

from guildhall.accounting.manifest import Task
from tests.support.models import TEXT_SPEC, create_small_spec
from tests.support.pretrained import PRETRAINED_MODEL, require_pretrained_model

MASKED_TASK = Task("text", kind="masked-token")
MASKED_SPEC = replace(
    TEXT_SPEC,
    tasks=(TEXT_SPEC.tasks[0], MASKED_TASK, TEXT_SPEC.tasks[1]),
    options=create_small_spec().options,
)


def create_pretrained_spec():
    require_pretrained_model()
    return replace(
        MASKED_SPEC,
        factory="huggingface",
        options={"adapted_layer_count": 3, "pretrained_dropout": False},
        tokenizer=PRETRAINED_MODEL,
        vocabulary_size=30522,
    )
