"""The samples of a visit under rules that exclude a task.

A request fixes the visit's range, and the node omits the rows of the excluded tasks. The entry records
excluded_count and, unless that is 0, the profile version of the request as exclusion_version. The filter does
not trust the node: it counts the tasks that arrived, under the profile of the step that filters the update.
"""

from collections import Counter
from collections.abc import Iterable, Sequence

import numpy as np

from guildhall.accounting.manifest import ModelSpec
from guildhall.accounting.profiles import Rule, get_omitted_task_names
from guildhall.data.batch import Batch, IntArray


def list_excluded_tasks(spec: ModelSpec, rules: Iterable[Rule]) -> tuple[int, ...]:
    """Return the indexes of the tasks that rules exclude."""
    if not (names := get_omitted_task_names(rules)):
        return ()
    return tuple(index for index, task in enumerate(spec.tasks) if task.name in names)


def omits_unnamed_rows(spec: ModelSpec, rules: Iterable[Rule]) -> bool:
    """Return whether rules make a node omit the rows that name no task; see FileDataset.read_batch."""
    return bool({*list_excluded_tasks(spec, rules)} - {spec.text_task_index})


def omit_tasks(batch: Batch, task_indexes: Sequence[int]) -> Batch:
    """Return the other rows of batch, in order. There may be none."""
    return batch[np.flatnonzero(~np.isin(batch.tasks, task_indexes))] if task_indexes else batch


def count_tasks(spec: ModelSpec, tasks: IntArray) -> Counter[str]:
    """Return the number of samples by task name. tasks must have passed validate_targets."""
    return Counter(spec.tasks[index].name for index in tasks.tolist())
