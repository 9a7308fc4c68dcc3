"""A cooperative's classifier as a transformers model.

Exports contain a copy of this file, which must therefore import nothing from guildhall.
"""

from typing import Any

from torch import Tensor, nn
from transformers import AutoConfig, AutoModel, PreTrainedConfig, PreTrainedModel
from transformers.modeling_outputs import SequenceClassifierOutput


def create_trunk(hidden_size: int, trunk_width: int, label_count: int) -> nn.Sequential:
    return nn.Sequential(
        nn.LayerNorm(hidden_size),
        nn.Linear(hidden_size, trunk_width),
        nn.GELU(),
        nn.Linear(trunk_width, label_count),
    )


class GuildhallConfig(PreTrainedConfig):  # type: ignore[misc]
    model_type = "guildhall"

    def __init__(
        self,
        encoder_config: dict[str, Any] | None = None,
        trunk_width: int = 0,
        tasks: list[dict[str, Any]] | None = None,
        task_name: str | None = None,
        **kwargs: Any,
    ) -> None:
        """tasks has each task's name and labels, in the order of the trunk's logits."""
        self.encoder_config = encoder_config or {}
        self.trunk_width = trunk_width
        self.tasks = tasks or []
        self.task_name = task_name
        super().__init__(**kwargs)


class GuildhallForSequenceClassification(PreTrainedModel):  # type: ignore[misc]
    """Returns the logits of the task config.task_name, which may be None if the model has one task."""

    config_class = GuildhallConfig

    def __init__(self, config: GuildhallConfig) -> None:
        super().__init__(config)
        names = [task["name"] for task in config.tasks]
        task_name = names[0] if config.task_name is None and len(names) == 1 else config.task_name
        if task_name not in names:
            raise ValueError(f"{task_name=} is not in {names}; pass one as from_pretrained's task_name")
        logit_tasks = [task["name"] for task in config.tasks for _ in task["labels"]]
        self._logit_indexes = [index for index, name in enumerate(logit_tasks) if name == task_name]
        labels = config.tasks[names.index(task_name)]["labels"]
        config.id2label = dict(enumerate(labels))
        config.label2id = {label: index for index, label in enumerate(labels)}
        self.encoder = AutoModel.from_config(AutoConfig.for_model(**config.encoder_config))
        self.encoder.pooler = None
        self.trunk = create_trunk(self.encoder.config.hidden_size, config.trunk_width, len(logit_tasks))
        self.post_init()

    def forward(self, input_ids: Tensor, attention_mask: Tensor | None = None) -> SequenceClassifierOutput:
        states = self.encoder(input_ids=input_ids, attention_mask=attention_mask).last_hidden_state
        mask = states.new_ones(input_ids.shape) if attention_mask is None else attention_mask
        pooled_states = (states * mask.unsqueeze(2)).sum(1) / mask.sum(1, keepdim=True)
        return SequenceClassifierOutput(logits=self.trunk(pooled_states)[:, self._logit_indexes])
