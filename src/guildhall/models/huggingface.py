"""A frozen pretrained Hugging Face encoder with trainable LoRA adapters, and a trunk for its tasks."""

import functools
import re
from collections.abc import Callable
from typing import Annotated, cast

import msgspec
import torch
from torch import Tensor, nn

from guildhall.accounting.manifest import ModelSpec
from guildhall.config import PositiveInt, Settings
from guildhall.data.pretrained_inputs import Pooling, find_segment_separator
from guildhall.errors import InvalidInputError
from guildhall.models.masked_tokens import TokenPooling, create_task_trunk
from guildhall.models.options import ALL_LINEAR, DEFAULT_ADAPTED_LAYER_COUNT, parse_options
from guildhall.models.post_norm import (
    Adapter,
    Embeddings,
    PostNormEncoder,
    PostNormLayer,
    PostNormStructure,
    Projection,
    compute_token_types,
)
from guildhall.models.split import SplitModel
from guildhall.models.task_heads import TaskHeads

try:
    import peft
    import transformers

    from guildhall.models.checkpoint import Checkpoint, load_checkpoint, verify_files, verify_tensors
    from guildhall.models.language_head import LanguageHead, is_causal, verify_head
    from guildhall.models.modeling_guildhall import QUERY_AND_VALUE_NAMES, create_trunk
except ImportError as error:
    raise ImportError(f"{error}; run pip install 'guildhall[huggingface]'") from error

# Matches the name of any list of layers. PEFT's default misses one at the top level, as in ModernBERT.
LAYER_LIST_PATTERN = r"\w+"


class LoraOptions(Settings, frozen=True, kw_only=True):
    """These defaults define stored models. complete_options has those of a new cooperative."""

    lora_rank: PositiveInt = 8
    lora_alpha: PositiveInt = 16
    lora_dropout: Annotated[float, msgspec.Meta(ge=0, lt=1)] = 0.0
    # Comma-separated layer names. Empty selects PEFT's default for the architecture, and ALL_LINEAR all.
    target_modules: str = ""
    # Only this many of the last layers have adapters. None selects all layers.
    adapted_layer_count: PositiveInt | None = None
    # Whether the dropout layers of the pretrained model are active in visits.
    pretrained_dropout: bool = True
    # Whether dropout that the pretrained model applies without such a layer stays active, as in XLM.
    functional_dropout: bool = True
    trunk_width: PositiveInt = 128
    # Read by data.masking.get_mask_token.
    mask_token_index: int | None = None
    # Read by data.pretrained_inputs.get_pooling.
    embedding_pooling: Pooling = "mean"
    # Lets a masked language model train a head that its checkpoint lacks. It is off because such a head needs
    # far more text than a cooperative has; set it if the other tasks need this encoder. See
    # journal/task-heads.md.
    new_language_head: bool = False


class PretrainedEncoder(PostNormEncoder):
    def __init__(
        self,
        checkpoint: Checkpoint,
        pooling: TokenPooling,
        permits_dropout: bool,
        separator_token: int | None,
    ) -> None:
        super().__init__()
        self.checkpoint = checkpoint
        self.backbone = checkpoint.backbone
        self.pooling = pooling
        self._permits_dropout = permits_dropout
        self.separator_token = separator_token

    def forward(self, tokens: Tensor, mask: Tensor | None, pools: bool = True) -> Tensor:
        # Without a mask, XLM infers one from the tokens, so its output would depend on the batch.
        # Visits are exempt, because members recompute those of earlier releases.
        if mask is None and not self.training:
            mask = torch.ones_like(tokens, dtype=torch.bool)
        inputs = {"input_ids": tokens, "attention_mask": mask}
        if self.separator_token is not None:
            inputs["token_type_ids"] = compute_token_types(tokens, self.separator_token)
        try:
            states: Tensor = self.backbone(**inputs).last_hidden_state
        except (TypeError, ValueError) as error:
            # validate_module's first pass refuses an architecture such as T5, which needs a decoder's input.
            raise InvalidInputError(
                f"the pretrained model with model_type={self.backbone.config.model_type!r} does not run as "
                f"a text encoder: {error}"
            ) from error
        return self.pooling.pool_states(states, tokens, mask) if pools else states

    def describe_structure(self) -> PostNormStructure:
        config, embeddings = self.backbone.config, self.backbone.get_submodule("embeddings")
        tables = dict(embeddings.named_children())
        lists = (module for module in self.backbone.modules() if isinstance(module, nn.ModuleList))
        layers = next(layers for layers in lists if len(layers) == config.num_hidden_layers)
        return PostNormStructure(
            Embeddings(
                tables["word_embeddings"],
                tables["position_embeddings"],
                tables.get("token_type_embeddings"),
                tables["LayerNorm"],
                getattr(embeddings, "padding_idx", None),
                self.separator_token,
            ),
            [_describe_layer(layer) for layer in layers],
            config.num_attention_heads,
            self.pooling,
            self._permits_dropout,
        )


def create_lora_model(spec: ModelSpec) -> SplitModel:
    options = parse_options(spec, LoraOptions)
    checkpoint = load_checkpoint(spec)
    backbone = checkpoint.backbone
    try:
        _add_adapters(backbone, options)
    except ValueError as error:
        raise InvalidInputError(f"pretrained model {spec.tokenizer!r} gets no adapters: {error}") from error
    max_length = spec.sequence_length
    if position_count := getattr(backbone.config, "max_position_embeddings", None):
        # RoBERTa and MPNet number their positions from padding_idx + 1.
        padding_index = getattr(getattr(backbone, "embeddings", None), "padding_idx", -1)
        max_length = position_count - (padding_index + 1)
    if spec.vocabulary_size > backbone.config.vocab_size or spec.sequence_length > max_length:
        raise InvalidInputError(
            f"vocabulary_size={spec.vocabulary_size} and sequence_length={spec.sequence_length} must be at "
            f"most {backbone.config.vocab_size} and {max_length} for {spec.tokenizer!r}"
        )
    width = backbone.config.hidden_size
    create_classifier = functools.partial(create_trunk, width, options.trunk_width)
    separator_token = None
    if spec.has_task_heads:
        create_head = functools.partial(_create_language_head, spec, checkpoint)
        trunk: nn.Module = TaskHeads(spec, width, create_classifier, create_head)
        if getattr(backbone.config, "type_vocab_size", 0) > 1:
            separator_token = find_segment_separator(spec)
    else:
        trunk = create_task_trunk(spec, create_classifier, width, backbone.get_input_embeddings().weight)
    permits_dropout = options.pretrained_dropout or options.lora_dropout > 0
    return SplitModel(
        PretrainedEncoder(checkpoint, TokenPooling(spec), permits_dropout, separator_token), trunk
    )


def _create_language_head(spec: ModelSpec, checkpoint: Checkpoint) -> LanguageHead:
    """Every stored model with such a head has passed these checks."""
    kind_name, language_model = spec.tasks[spec.text_task_index].kind_name, checkpoint.language_model
    assert language_model is not None
    _verify_direction(spec, checkpoint.backbone)
    # A new head is tied to the frozen embeddings. Any other output layer would stay random.
    permits_new_head = (
        parse_options(spec, LoraOptions).new_language_head
        and kind_name == "masked-language-model"
        and language_model.get_output_embeddings().weight is language_model.get_input_embeddings().weight
    )
    checkpoint.verify_head(permits_new_head)
    head = LanguageHead(language_model, spec.vocabulary_size, checkpoint.missing_head_names)
    try:
        verify_head(language_model, head)
    except (AttributeError, TypeError) as error:
        raise InvalidInputError(
            f"the head of {type(language_model).__name__} does not run without its encoder: {error}"
        ) from error
    return head


def _verify_direction(spec: ModelSpec, backbone: transformers.PreTrainedModel) -> None:
    kind_name = spec.tasks[spec.text_task_index].kind_name
    if (reads_forward := is_causal(backbone.eval())) != (kind_name == "causal-language-model"):
        cause, remedy = ("no", "causal") if reads_forward else ("the", "masked")
        raise InvalidInputError(
            f"pretrained model {spec.tokenizer!r} reads {cause} later tokens of a text, so it cannot train "
            f"kind={kind_name!r}; use kind='{remedy}-language-model'"
        )


def verify_pretrained_model(spec: ModelSpec, build_module: Callable[[], SplitModel], is_new: bool) -> None:
    """Raise InvalidInputError unless the model has its checkpoint's weights. build_module loads them.

    A model that is_new must also have the checkpoint's architecture, and options that all take effect.
    """
    verify_files(spec)
    checkpoint = cast(PretrainedEncoder, build_module().encoder).checkpoint
    checkpoint.verify_weights()
    if is_new:
        checkpoint.verify_architecture()
        verify_tensors(spec, checkpoint.backbone.base_model_prefix)
        _verify_adapter_options(checkpoint.backbone, parse_options(spec, LoraOptions))
        if spec.has_masked_task:
            _verify_direction(spec, checkpoint.backbone)


def _verify_adapter_options(backbone: transformers.PreTrainedModel, options: LoraOptions) -> None:
    """PEFT accepts target_modules if any one of its names matches."""
    layer_count = options.adapted_layer_count
    if layer_count and layer_count > max(backbone.config.num_hidden_layers, DEFAULT_ADAPTED_LAYER_COUNT):
        raise InvalidInputError(
            f"adapted_layer_count={layer_count} exceeds the pretrained model's "
            f"num_hidden_layers={backbone.config.num_hidden_layers}"
        )
    layers = dict(backbone.named_modules())
    adapted_names = [name for name, layer in layers.items() if isinstance(layer, peft.tuners.lora.LoraLayer)]
    for target in _parse_targets(backbone, options):
        if not any(f".{name}".endswith(f".{target}") for name in adapted_names):
            linear_names = {
                name.removesuffix(".base_layer").rpartition(".")[2]
                for name, layer in layers.items()
                if isinstance(layer, nn.Linear) and ".lora_" not in name
            }
            scope = f" in the last adapted_layer_count={layer_count} layers" if layer_count else ""
            raise InvalidInputError(
                f"target_modules has {target!r}, which matches no module{scope}; the model's linear "
                f"modules are named {sorted(linear_names)}"
            )


def _parse_targets(backbone: transformers.PreTrainedModel, options: LoraOptions) -> list[str]:
    if options.target_modules == ALL_LINEAR:
        # PEFT's own value of this name cannot be limited to some layers.
        names = (
            name.removesuffix(".base_layer")
            for name, layer in backbone.named_modules()
            if isinstance(layer, (nn.Linear, transformers.Conv1D)) and ".lora_" not in name
        )
        return sorted({name.rpartition(".")[2] for name in names if re.search(r"\.\d+\.", name)})
    return options.target_modules.replace(",", " ").split()


def _add_adapters(backbone: transformers.PreTrainedModel, options: LoraOptions) -> None:
    if not options.pretrained_dropout:
        _disable_dropout(backbone, options)
    peft.inject_adapter_in_model(create_adapter_config(backbone, options), backbone)


def _disable_dropout(backbone: transformers.PreTrainedModel, options: LoraOptions) -> None:
    """Some architectures keep a rate as a float attribute of a layer or of the configuration."""
    for owner in backbone.config, *backbone.modules():
        if isinstance(owner, nn.Dropout):
            owner.p = 0.0
        for name, value in list(vars(owner).items()):
            if isinstance(value, float) and "drop" in name and not options.functional_dropout:
                setattr(owner, name, 0.0)


def create_adapter_config(backbone: transformers.PreTrainedModel, options: LoraOptions) -> peft.LoraConfig:
    default_targets = peft.utils.TRANSFORMERS_MODELS_TO_LORA_TARGET_MODULES_MAPPING.get(
        backbone.config.model_type, QUERY_AND_VALUE_NAMES
    )
    layer_count = options.adapted_layer_count
    # ALBERT's layers share the weights of a group, and so its adapters.
    total_layer_count = getattr(backbone.config, "num_hidden_groups", backbone.config.num_hidden_layers)
    return peft.LoraConfig(
        r=options.lora_rank,
        lora_alpha=options.lora_alpha,
        lora_dropout=options.lora_dropout,
        target_modules=_parse_targets(backbone, options) or default_targets,
        fan_in_fan_out=any(isinstance(layer, transformers.Conv1D) for layer in backbone.modules()),
        layers_to_transform=layer_count and list(range(total_layer_count))[-layer_count:],
        layers_pattern=LAYER_LIST_PATTERN if layer_count else None,
    )


def _describe_layer(layer: nn.Module) -> PostNormLayer:
    """Transformers registers the projections and the normalizations of a layer in the order of their use."""
    norms = [module for module in layer.modules() if isinstance(module, nn.LayerNorm)]
    return PostNormLayer._make([*_list_projections(layer), *norms])


def _list_projections(module: nn.Module) -> list[Projection]:
    if isinstance(module, peft.tuners.lora.Linear):
        (name,) = module.active_adapters
        adapter = Adapter(module.lora_A[name], module.lora_B[name], module.scaling[name])
        return [Projection(module.base_layer, adapter)]
    if isinstance(module, nn.Linear):
        return [Projection(module, None)]
    return [projection for child in module.children() for projection in _list_projections(child)]
