"""One masked token per text. Batch.labels has that token; see data.masking."""

from typing import Self

import numpy as np

from guildhall.data.batch import Batch
from guildhall.data.kinds.base import Readout, TaskKind
from guildhall.data.masking import get_mask_token
from guildhall.errors import InvalidInputError


class MaskedToken(TaskKind):
    head_type = "vocabulary"

    def validate_task(self) -> None:
        super().validate_task()
        if self.spec.has_task_heads:
            raise InvalidInputError(
                f"task={self.task.name!r} has kind='masked-token', which combines only with classification; "
                "use kind='masked-language-model'"
            )

    def count_outputs(self) -> int:
        return self.spec.vocabulary_size

    def carry_targets(self, samples: Batch, previous: Self) -> Batch | None:
        return samples if get_mask_token(self.spec) == get_mask_token(previous.spec) else None

    def create_readout(self, samples: Batch, visit_seed: int | None) -> Readout:
        is_mask = (samples.tokens == get_mask_token(self.spec)) & samples.create_mask()
        return Readout(samples, is_mask, np.arange(len(samples)), samples.labels)
