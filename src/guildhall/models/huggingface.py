"""A frozen pretrained Hugging Face encoder with trainable LoRA adapters, mean pooling and an MLP trunk."""

from typing import Annotated

import msgspec
import torch
from torch import Tensor, nn

from guildhall.accounting.manifest import ModelSpec
from guildhall.config import PositiveInt, Settings
from guildhall.data.batch import count_labels
from guildhall.errors import InvalidInputError
from guildhall.models.options import parse_options
from guildhall.models.split import SplitModel, pool_tokens

try:
    import peft
    import transformers

    from guildhall.data.huggingface import find_local_file
except ImportError as error:
    raise ImportError(f"{error}; run pip install 'guildhall[huggingface]'") from error


class LoraOptions(Settings, frozen=True, kw_only=True):
    lora_rank: PositiveInt = 8
    lora_alpha: PositiveInt = 16
    lora_dropout: Annotated[float, msgspec.Meta(ge=0, lt=1)] = 0.0
    # Comma-separated layer names. Empty selects PEFT's default for the architecture.
    target_modules: str = ""
    trunk_width: PositiveInt = 128


class PretrainedEncoder(nn.Module):
    def __init__(self, backbone: nn.Module) -> None:
        super().__init__()
        self.backbone = backbone

    def forward(self, tokens: Tensor, mask: Tensor | None) -> Tensor:
        return pool_tokens(self.backbone(input_ids=tokens, attention_mask=mask).last_hidden_state, mask)


def create_lora_model(spec: ModelSpec) -> SplitModel:
    """Load the weights from the model or directory that spec.tokenizer names, so that the two match."""
    options = parse_options(spec, LoraOptions)
    if spec.tokenizer == "hashing":
        raise InvalidInputError("factory='huggingface' requires tokenizer to name a pretrained model")
    adapter_config = peft.LoraConfig(
        r=options.lora_rank,
        lora_alpha=options.lora_alpha,
        lora_dropout=options.lora_dropout,
        target_modules=options.target_modules.replace(",", " ").split() or None,
    )
    # Progress bars would interleave with the process's JSON logs.
    transformers.logging.disable_progress_bar()
    try:
        weights_file = find_local_file(spec.tokenizer, transformers.utils.SAFE_WEIGHTS_NAME)
        source = weights_file.parent if weights_file else spec.tokenizer
        backbone = transformers.AutoModel.from_pretrained(
            source, dtype=torch.float32, use_safetensors=True, trust_remote_code=False
        )
        # The pooler is unused, and where a checkpoint omits it, its random weights would enter the digest.
        backbone.pooler = None
        peft.inject_adapter_in_model(adapter_config, backbone)
    except (OSError, ValueError) as error:
        raise InvalidInputError(f"pretrained model {spec.tokenizer!r} cannot be loaded: {error}") from error
    max_length = getattr(backbone.config, "max_position_embeddings", spec.sequence_length)
    if spec.vocabulary_size > backbone.config.vocab_size or spec.sequence_length > max_length:
        raise InvalidInputError(
            f"vocabulary_size={spec.vocabulary_size} and sequence_length={spec.sequence_length} must be at "
            f"most {backbone.config.vocab_size} and {max_length} for {spec.tokenizer!r}"
        )
    trunk = nn.Sequential(
        nn.LayerNorm(backbone.config.hidden_size),
        nn.Linear(backbone.config.hidden_size, options.trunk_width),
        nn.GELU(),
        nn.Linear(options.trunk_width, int(count_labels(spec).sum())),
    )
    return SplitModel(PretrainedEncoder(backbone), trunk)
