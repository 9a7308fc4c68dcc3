"""A frozen pretrained Hugging Face encoder with trainable LoRA adapters, mean pooling and an MLP trunk."""

import functools
import logging
from typing import Annotated

import msgspec
import torch
from torch import Tensor, nn

from guildhall.accounting.manifest import ModelSpec
from guildhall.config import PositiveInt, Settings
from guildhall.errors import InvalidInputError
from guildhall.models.masked_tokens import TokenPooling, create_task_trunk
from guildhall.models.options import parse_options
from guildhall.models.split import CachingEncoder, EncoderCache, SplitModel

try:
    import peft
    import transformers

    from guildhall.data.huggingface import find_local_file
    from guildhall.models.modeling_guildhall import create_trunk
    from guildhall.models.packing import Packing, run_packed_layers
except ImportError as error:
    raise ImportError(f"{error}; run pip install 'guildhall[huggingface]'") from error

# The query and value projections of architectures for which PEFT has no default.
QUERY_AND_VALUE_NAMES = ["query", "value", "q_lin", "v_lin", "q", "v", "q_proj", "v_proj"]

logger = logging.getLogger(__name__)


class LoraOptions(Settings, frozen=True, kw_only=True):
    """These defaults define stored models. complete_options has those of a new cooperative."""

    lora_rank: PositiveInt = 8
    lora_alpha: PositiveInt = 16
    lora_dropout: Annotated[float, msgspec.Meta(ge=0, lt=1)] = 0.0
    # Comma-separated layer names. Empty selects PEFT's default for the architecture.
    target_modules: str = ""
    # Only this many of the last layers have adapters. None selects all layers.
    adapted_layer_count: PositiveInt | None = None
    # Whether the dropout layers of the pretrained model are active in visits.
    pretrained_dropout: bool = True
    trunk_width: PositiveInt = 128


class PretrainedEncoder(nn.Module):
    def __init__(self, backbone: nn.Module, pooling: TokenPooling) -> None:
        super().__init__()
        self.backbone = backbone
        self.pooling = pooling

    def forward(self, tokens: Tensor, mask: Tensor | None) -> Tensor:
        states = self.backbone(input_ids=tokens, attention_mask=mask).last_hidden_state
        return self.pooling.pool_states(states, tokens, mask)


class PackedEncoder(PretrainedEncoder, CachingEncoder):
    """Skips padding, and caches the output of the layers below the first adapter."""

    def __init__(self, backbone: nn.Module, pooling: TokenPooling) -> None:
        super().__init__(backbone, pooling)
        layers = list(_find_layers(backbone))
        is_adapted = [any(parameter.requires_grad for parameter in layer.parameters()) for layer in layers]
        # Plain lists, so that the parameters keep their names.
        self._frozen_layers = layers[: is_adapted.index(True)]
        self._adapted_layers = layers[is_adapted.index(True) :]

    def forward(self, tokens: Tensor, mask: Tensor | None, cache: EncoderCache | None = None) -> Tensor:
        if cache is None:
            return super().forward(tokens, mask)
        packing = Packing(torch.ones_like(tokens, dtype=torch.bool) if mask is None else mask)
        config = self.backbone.config
        if "frozen_states" not in cache:
            states = packing.pack_tokens(self.backbone.get_submodule("embeddings")(input_ids=tokens))
            cache["frozen_states"] = run_packed_layers(config, self._frozen_layers, states, packing)
        states = run_packed_layers(config, self._adapted_layers, cache["frozen_states"], packing)
        return self.pooling.pool_states(packing.pad_tokens(states), tokens, mask)


def load_backbone(spec: ModelSpec) -> transformers.PreTrainedModel:
    """Load the weights from the model or directory that spec.tokenizer names, so that the two match."""
    if spec.tokenizer == "hashing":
        raise InvalidInputError("factory='huggingface' requires tokenizer to name a pretrained model")
    # Progress bars would interleave with the process's JSON logs.
    transformers.logging.disable_progress_bar()
    revision = spec.revision or None
    weights_file = find_local_file(spec.tokenizer, transformers.utils.SAFE_WEIGHTS_NAME, revision)
    source = weights_file.parent if weights_file else spec.tokenizer
    backbone = transformers.AutoModel.from_pretrained(
        source, revision=revision, dtype=torch.float32, use_safetensors=True, trust_remote_code=False
    )
    # The pooler is unused, and where a checkpoint omits it, its random weights would enter the digest.
    backbone.pooler = None
    return backbone


def create_lora_model(spec: ModelSpec) -> SplitModel:
    options = parse_options(spec, LoraOptions)
    try:
        backbone = load_backbone(spec)
        _add_adapters(backbone, options)
    except (OSError, ValueError) as error:
        raise InvalidInputError(f"pretrained model {spec.tokenizer!r} cannot be loaded: {error}") from error
    max_length = getattr(backbone.config, "max_position_embeddings", spec.sequence_length)
    if spec.vocabulary_size > backbone.config.vocab_size or spec.sequence_length > max_length:
        raise InvalidInputError(
            f"vocabulary_size={spec.vocabulary_size} and sequence_length={spec.sequence_length} must be at "
            f"most {backbone.config.vocab_size} and {max_length} for {spec.tokenizer!r}"
        )
    width = backbone.config.hidden_size
    create_classifier = functools.partial(create_trunk, width, options.trunk_width)
    trunk = create_task_trunk(spec, create_classifier, width, backbone.get_input_embeddings().weight)
    return SplitModel(_create_encoder(backbone, TokenPooling(spec)), trunk)


def _add_adapters(backbone: transformers.PreTrainedModel, options: LoraOptions) -> None:
    for module in backbone.modules():
        if isinstance(module, nn.Dropout) and not options.pretrained_dropout:
            module.p = 0.0
    peft.inject_adapter_in_model(create_adapter_config(backbone, options), backbone)


def create_adapter_config(backbone: transformers.PreTrainedModel, options: LoraOptions) -> peft.LoraConfig:
    default_targets = peft.utils.TRANSFORMERS_MODELS_TO_LORA_TARGET_MODULES_MAPPING.get(
        backbone.config.model_type, QUERY_AND_VALUE_NAMES
    )
    layer_count = options.adapted_layer_count
    return peft.LoraConfig(
        r=options.lora_rank,
        lora_alpha=options.lora_alpha,
        lora_dropout=options.lora_dropout,
        target_modules=options.target_modules.replace(",", " ").split() or default_targets,
        layers_to_transform=layer_count and list(range(backbone.config.num_hidden_layers))[-layer_count:],
    )


def _create_encoder(backbone: nn.Module, pooling: TokenPooling) -> PretrainedEncoder:
    """Return a PackedEncoder if backbone is just frozen embeddings and a stack of layers, as BERT is."""
    tokens = torch.arange(10, 26).view(2, 8)
    mask = torch.arange(8) < torch.tensor([[5], [8]])
    try:
        encoder = PackedEncoder(backbone, pooling).eval()
        cache: EncoderCache = {}
        if not torch.allclose(encoder(tokens, mask, cache), encoder(tokens, mask), rtol=0, atol=1e-5):
            raise ValueError("the packed layers compute another function")
        if cache["frozen_states"].requires_grad:
            raise ValueError("the embeddings have an adapter")
    except Exception as reason:
        # Another architecture's layers can fail in any way.
        logger.warning("the encoder runs with padding and without a cache: %r", reason)
        return PretrainedEncoder(backbone, pooling)
    return encoder


def _find_layers(backbone: transformers.PreTrainedModel) -> nn.ModuleList:
    lists = (module for module in backbone.modules() if isinstance(module, nn.ModuleList))
    return next(layers for layers in lists if len(layers) == backbone.config.num_hidden_layers)
