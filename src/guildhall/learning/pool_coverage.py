"""Which samples a validation pool needs, so that it can score the members' data."""

from guildhall.accounting.manifest import ModelSpec
from guildhall.data.batch import Batch
from guildhall.errors import InvalidInputError


def require_unlabelled_text(spec: ModelSpec, pool: Batch) -> None:
    if spec.has_text_task and spec.text_task_index not in pool.tasks:
        raise InvalidInputError(
            f"the validation pool would have no sample of task={spec.tasks[spec.text_task_index].name!r}, so "
            "no score would show what unlabelled text contributes; add such text to the validation examples"
        )
