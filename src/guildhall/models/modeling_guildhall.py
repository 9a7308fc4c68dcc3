"""A cooperative's classifier as a transformers model.

Exports contain a copy of this file, which must therefore import nothing from guildhall.
"""

from typing import Any, ClassVar

import torch
from torch import Tensor, nn
from transformers import AutoConfig, AutoModel, PretrainedConfig, PreTrainedModel
from transformers.loss.loss_utils import ForSequenceClassificationLoss, ForTokenClassification
from transformers.modeling_outputs import SequenceClassifierOutput, TokenClassifierOutput
from transformers.utils import can_return_tuple

# The query and value projections of architectures for which PEFT has no default. Wqkv also has the keys.
QUERY_AND_VALUE_NAMES = ["query", "value", "q_lin", "v_lin", "q", "v", "q_proj", "v_proj", "Wqkv"]
PROBLEM_TYPES = {"multi-label": "multi_label_classification", "pair-regression": "regression"}

# PEFT looks up its default target_modules by model_type. An export also loads without PEFT.
try:
    from peft.utils import TRANSFORMERS_MODELS_TO_LORA_TARGET_MODULES_MAPPING as DEFAULT_TARGETS

    DEFAULT_TARGETS["guildhall"] = [*QUERY_AND_VALUE_NAMES, "query_proj", "value_proj", "in_proj", "c_attn"]
except ImportError:
    pass


def create_trunk(hidden_size: int, trunk_width: int, label_count: int) -> nn.Sequential:
    return nn.Sequential(
        nn.LayerNorm(hidden_size),
        nn.Linear(hidden_size, trunk_width),
        nn.GELU(),
        nn.Linear(trunk_width, label_count),
    )


class PassthroughNorm(nn.LayerNorm):
    """The head of a pair has no normalization, but shares its file with heads that do."""

    def forward(self, input: Tensor) -> Tensor:
        return input


def average_states(states: Tensor, mask: Tensor) -> Tensor:
    return (states * mask.unsqueeze(2)).sum(1) / mask.sum(1, keepdim=True)


def compare_texts(states: Tensor, is_separator: Tensor, mask: Tensor) -> Tensor:
    """The first text ends with its separator, or in the middle of a sample that has none."""
    positions = mask.long().cumsum(1) - 1
    last_positions = positions[:, -1:]
    is_end = is_separator & (mask > 0) & (positions < last_positions)
    first_ends = positions.gather(1, is_end.long().argmax(1, keepdim=True))
    ends = torch.where(is_end.any(1, keepdim=True), first_ends, last_positions // 2)
    first, second = (
        nn.functional.layer_norm(average_states(states, mask * is_own), states.shape[2:])
        for is_own in (positions <= ends, positions >= torch.minimum(ends + 1, last_positions))
    )
    return 3 * ((first - second).square() + 0.01).sqrt() - 1.5


class GuildhallConfig(PretrainedConfig):  # type: ignore[misc]
    model_type = "guildhall"
    # Transformers passes dtype and attn_implementation on to these.
    sub_configs: ClassVar = {"encoder_config": AutoConfig}

    def __init__(
        self,
        encoder_config: dict[str, Any] | None = None,
        trunk_width: int = 0,
        tasks: list[dict[str, Any]] | None = None,
        task_name: str | None = None,
        sequence_length: int | None = None,
        **kwargs: Any,
    ) -> None:
        """tasks has each task's name and labels, in the order of the trunk's logits, and any kind."""
        self.encoder_config = AutoConfig.for_model(**encoder_config) if encoder_config else None
        self.trunk_width = trunk_width
        self.tasks = tasks or []
        self.task_name = task_name
        self.sequence_length = sequence_length
        super().__init__(**kwargs)

    def get_text_config(self, *_args: Any, **_kwargs: Any) -> PretrainedConfig:
        return self.encoder_config or self


class GuildhallPreTrainedModel(PreTrainedModel):  # type: ignore[misc]
    config_class = GuildhallConfig
    supports_gradient_checkpointing = True
    # The loss is a mean over one batch, so Trainer must scale it for gradient accumulation.
    accepts_loss_kwargs = False
    # The encoder refuses an attention implementation that it lacks.
    _supports_sdpa = _supports_flash_attn = True

    def check_length(self, input_ids: Tensor | None, attention_mask: Tensor | None) -> None:
        if input_ids is None or (sequence_length := self.config.sequence_length) is None:
            return
        if input_ids.shape[1] > sequence_length and (
            attention_mask is None or attention_mask.sum(1).max() > sequence_length
        ):
            raise ValueError(
                f"an input has more tokens than the trained {sequence_length=}; pass the export's directory "
                "and trust_remote_code=True to transformers.pipeline, which then divides long texts, or load "
                "the model with sequence_length=None to read them undivided"
            )

    def get_input_embeddings(self) -> Any:
        return self.encoder.get_input_embeddings()

    def set_input_embeddings(self, embeddings: nn.Module) -> None:
        self.encoder.set_input_embeddings(embeddings)


class GuildhallForSequenceClassification(GuildhallPreTrainedModel):
    """Returns the logits of the task config.task_name, which may be None if the model has one task."""

    def __init__(self, config: GuildhallConfig, task_name: str | None = None) -> None:
        """transformers.pipeline passes model_kwargs here too."""
        super().__init__(config)
        config.task_name = task_name or config.task_name
        names = [task["name"] for task in config.tasks]
        task_name = names[0] if config.task_name is None and len(names) == 1 else config.task_name
        if task_name not in names:
            raise ValueError(f"{task_name=} is not in {names}; pass one as from_pretrained's task_name")
        logit_tasks = [task["name"] for task in config.tasks for _ in task["labels"]]
        self._logit_indexes = [index for index, name in enumerate(logit_tasks) if name == task_name]
        task = config.tasks[names.index(task_name)]
        labels, self._score_range = task["labels"], task.get("score_range")
        self.reads_pairs = task.get("reads_pairs", False)
        # A pipeline chooses its activation function by this.
        config.problem_type = PROBLEM_TYPES.get(task.get("kind", ""))
        config.id2label = dict(enumerate(labels))
        config.label2id = {label: index for index, label in enumerate(labels)}
        self.encoder = AutoModel.from_config(config.encoder_config)
        self.encoder.pooler = None
        # PEFT trains and saves a module of this name beside its adapters.
        self.classifier = create_trunk(self.encoder.config.hidden_size, config.trunk_width, len(logit_tasks))
        if self.reads_pairs:
            self.classifier[0] = PassthroughNorm(self.encoder.config.hidden_size)
        self.post_init()

    @can_return_tuple  # type: ignore[untyped-decorator]
    def forward(
        self,
        input_ids: Tensor | None = None,
        attention_mask: Tensor | None = None,
        labels: Tensor | None = None,
        token_type_ids: Tensor | None = None,
        **encoder_arguments: Any,
    ) -> SequenceClassifierOutput:
        """labels and the loss are those of a stock classifier with config.problem_type."""
        if labels is None and not self.training:
            self.check_length(input_ids, attention_mask)
        # Trainer drops the columns that the signature does not name, and not every encoder takes this one.
        if token_type_ids is not None:
            encoder_arguments["token_type_ids"] = token_type_ids
        outputs = self.encoder(
            input_ids=input_ids, attention_mask=attention_mask, return_dict=True, **encoder_arguments
        )
        states = outputs.last_hidden_state
        mask = (
            states.new_ones(states.shape[:2]) if attention_mask is None else attention_mask.to(states.dtype)
        )
        if self.reads_pairs:
            if input_ids is None:
                raise ValueError("a task for pairs needs input_ids, in which it finds the second text")
            differences = compare_texts(states, input_ids == self.config.separator_token, mask)
            logits = self.classifier(differences)
        else:
            logits = self.classifier(average_states(states, mask))
        logits = logits[:, self._logit_indexes]
        if self._score_range:
            low, high = self._score_range
            logits = low + (high - low) * logits.sigmoid()
        return SequenceClassifierOutput(
            loss=None
            if labels is None
            else ForSequenceClassificationLoss(labels, logits.float(), self.config),
            logits=logits,
            hidden_states=outputs.get("hidden_states"),
            attentions=outputs.get("attentions"),
        )


class GuildhallForTokenClassification(GuildhallPreTrainedModel):
    """For an architecture whose own class has another head than one linear layer, such as ModernBERT."""

    def __init__(self, config: GuildhallConfig) -> None:
        super().__init__(config)
        self.encoder = AutoModel.from_config(config.encoder_config)
        self.encoder.pooler = None
        self.classifier = nn.Linear(self.encoder.config.hidden_size, config.num_labels)
        self.post_init()

    @can_return_tuple  # type: ignore[untyped-decorator]
    def forward(
        self,
        input_ids: Tensor | None = None,
        attention_mask: Tensor | None = None,
        labels: Tensor | None = None,
        **encoder_arguments: Any,
    ) -> TokenClassifierOutput:
        if labels is None and not self.training:
            self.check_length(input_ids, attention_mask)
        outputs = self.encoder(
            input_ids=input_ids, attention_mask=attention_mask, return_dict=True, **encoder_arguments
        )
        logits = self.classifier(outputs.last_hidden_state)
        loss = None if labels is None else ForTokenClassification(logits, labels, self.config)
        return TokenClassifierOutput(loss=loss, logits=logits)
