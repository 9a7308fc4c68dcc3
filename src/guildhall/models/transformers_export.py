"""The files with which transformers and PEFT load a model of the huggingface factory."""

import copy
import functools
import urllib.parse
from pathlib import Path
from typing import Any, cast

import msgspec
import peft
import safetensors.torch
import torch
import transformers
from torch import nn

from guildhall.accounting.manifest import ModelSpec
from guildhall.data.kinds import list_kinds
from guildhall.data.kinds.base import TaskKind
from guildhall.data.kinds.text_pairs import find_separator
from guildhall.data.pretrained_inputs import MODULES_FILE_NAME, POOLING_FLAGS, get_pooling
from guildhall.formats.weights import Vector
from guildhall.models import export_settings
from guildhall.models.checkpoint import load_checkpoint
from guildhall.models.export_settings import update_config
from guildhall.models.flat import FlatModel
from guildhall.models.huggingface import LoraOptions, PretrainedEncoder, create_adapter_config
from guildhall.models.language_head import LanguageHead
from guildhall.models.modeling_guildhall import (
    GuildhallConfig,
    GuildhallForSequenceClassification,
    GuildhallForTokenClassification,
    create_trunk,
)
from guildhall.models.options import parse_options
from guildhall.models.task_heads import EmbeddingHead, TaskHeads

ADAPTER_DIRECTORY_NAME = "adapter"


def write_transformers_files(directory: Path, model: FlatModel, weights: Vector) -> None:
    """Write the classifier with merged adapters, its tokenizer, and the unmerged adapters.

    The adapters need a subdirectory, because transformers would load them instead of the classifier. So does
    each task of another class. A model without classifier has only its encoder written.
    """
    spec = model.spec
    tensors = dict(zip(model.parameter_shapes, model.split_weights(torch.tensor(weights)), strict=True))
    checkpoint = load_checkpoint(spec)
    backbone = checkpoint.backbone
    adapter_config = create_adapter_config(backbone, parse_options(spec, LoraOptions))
    adapter_config.task_type = peft.TaskType.FEATURE_EXTRACTION
    # PEFT records this name, which would otherwise be a path in this machine's cache.
    backbone.name_or_path = backbone.config.name_or_path = spec.tokenizer
    adapted = peft.get_peft_model(backbone, adapter_config, revision=spec.revision or None)
    # Where a stored model's checkpoint lacks tensors, each load draws other random ones.
    backbone.load_state_dict(model.module.encoder.get_submodule("backbone").state_dict())
    _set_parameters(backbone, "encoder.backbone.", tensors)
    adapted.save_pretrained(directory / ADAPTER_DIRECTORY_NAME, save_embedding_layers=False)

    encoder = adapted.merge_and_unload()
    separator_token = cast(PretrainedEncoder, model.module.encoder).separator_token
    splitter_settings = {"sequence_length": spec.sequence_length, "segment_separator_token": separator_token}
    write_tokenizer = functools.partial(
        export_settings.write_tokenizer, spec, encoder.config, separator_token
    )
    # Without a tokenizer there, PEFT looks the directory's name up on the hub.
    write_tokenizer(directory / ADAPTER_DIRECTORY_NAME)
    trunk = copy.deepcopy(model.module.trunk)
    _set_parameters(trunk, "trunk.", tensors)
    kinds = list_kinds(spec)
    pooled_indexes = [index for index, kind in enumerate(kinds) if kind.head_type in ("pooled", "pair")]
    exported = encoder
    if pooled_indexes:
        if isinstance(trunk, TaskHeads):
            layers = _merge_classifiers([cast(nn.Sequential, trunk.heads[index]) for index in pooled_indexes])
        else:
            layers = cast(nn.Sequential, trunk.classifier if spec.has_masked_task else trunk)
        exported = _create_classifier([kinds[index] for index in pooled_indexes], encoder, layers)
        if spec.has_task_heads:
            exported.config.separator_token = find_separator(spec)
    exported.save_pretrained(directory)
    update_config(directory, **splitter_settings)
    write_tokenizer(directory)
    if pooled_indexes:
        task_names = "text-classification", "sentiment-analysis"
        _add_pipeline(directory, "ClassificationPipeline", "AutoModelForSequenceClassification", *task_names)
    for kind, head in zip(kinds, trunk.heads, strict=True) if isinstance(trunk, TaskHeads) else ():
        task_directory = directory / get_task_directory_name(kind.task.name)
        match kind.head_type:
            case "pooled" | "pair":
                continue
            case "token":
                _create_tagger(kind, encoder, head).save_pretrained(task_directory)
                task_names = "ner", "token-classification"
                _add_pipeline(
                    task_directory, "EntityPipeline", "AutoModelForTokenClassification", *task_names
                )
            case "embedding":
                encoder.save_pretrained(task_directory)
                _write_embedding_modules(task_directory, spec, cast(EmbeddingHead, head))
            case "vocabulary":
                language_model = cast(Any, checkpoint.language_model)
                language_model.load_state_dict(cast(LanguageHead, head).model.state_dict(), strict=False)
                _repair_generation_config(language_model)
                language_model.save_pretrained(task_directory)
                if kind.task.kind == "masked-language-model":
                    _add_pipeline(task_directory, "MaskPipeline", "AutoModelForMaskedLM", "fill-mask")
        update_config(task_directory, **splitter_settings)
        # The stock pipeline of a tagger silently drops the text after the tokenizer's limit.
        write_tokenizer(task_directory, has_length_limit=kind.head_type != "token")


def get_task_directory_name(task_name: str) -> str:
    return f"task-{urllib.parse.quote(task_name, safe='')}"


def _repair_generation_config(model: Any) -> None:
    """transformers loads settings that it refuses to save, such as a temperature without do_sample."""
    if (config := getattr(model, "generation_config", None)) is None:
        return
    try:
        config.validate(strict=True)
    except ValueError:
        model.generation_config = transformers.GenerationConfig(
            bos_token_id=config.bos_token_id, eos_token_id=config.eos_token_id
        )


def _set_parameters(module: torch.nn.Module, prefix: str, tensors: dict[str, torch.Tensor]) -> None:
    for name, tensor in tensors.items():
        if name.startswith(prefix):
            module.get_parameter(name.removeprefix(prefix)).data.copy_(tensor)


@torch.no_grad()
def _merge_classifiers(heads: list[nn.Sequential]) -> nn.Sequential:
    """Return one result of create_trunk whose outputs are those of all heads, which are such results too."""
    norms, inputs, outputs = ([cast(Any, head[index]) for head in heads] for index in (0, 1, 3))
    widths = (sum(layer.out_features for layer in layers) for layers in (inputs, outputs))
    merged = cast(Any, create_trunk(inputs[0].in_features, *widths))
    # The merged normalization has no gain and no bias, so each head's own move into its first layer. The head
    # of a pair has no normalization, and skips that one.
    norms = [norm if isinstance(norm, nn.LayerNorm) else merged[0] for norm in norms]
    merged[1].weight.copy_(torch.cat([x.weight * norm.weight for norm, x in zip(norms, inputs, strict=True)]))
    merged[1].bias.copy_(torch.cat([x(norm.bias) for norm, x in zip(norms, inputs, strict=True)]))
    merged[3].weight.copy_(torch.block_diag(*(layer.weight for layer in outputs)))  # type: ignore[no-untyped-call]
    merged[3].bias.copy_(torch.cat([layer.bias for layer in outputs]))
    return cast(nn.Sequential, merged)


def _create_classifier(
    kinds: list[TaskKind], encoder: transformers.PreTrainedModel, layers: nn.Sequential
) -> GuildhallForSequenceClassification:
    # Registration makes save_pretrained copy the classes' source file.
    GuildhallConfig.register_for_auto_class()
    GuildhallForSequenceClassification.register_for_auto_class("AutoModelForSequenceClassification")
    config = GuildhallConfig(
        encoder_config=encoder.config.to_dict(),
        trunk_width=cast(nn.Linear, layers[1]).out_features,
        tasks=list(map(_describe_task, kinds)),
        task_name=kinds[0].task.name,
    )
    classifier = GuildhallForSequenceClassification(config)
    classifier.encoder, classifier.classifier = encoder, layers
    # A stored default would silently classify for another task than the user means.
    classifier.config.task_name = classifier.config.problem_type = None
    return classifier


def _describe_task(kind: TaskKind) -> dict[str, Any]:
    labels = kind.list_output_names() if kind.task.labels else ["score"]
    return {**msgspec.to_builtins(kind.task), "labels": labels, "reads_pairs": kind.head_type == "pair"}


def _create_tagger(
    kind: TaskKind, encoder: transformers.PreTrainedModel, head: Any
) -> transformers.PreTrainedModel:
    """Return the architecture's own class if its head is one linear layer, and otherwise the generic one."""
    config = copy.deepcopy(encoder.config)
    tags = kind.list_output_names()
    config.id2label, config.label2id = dict(enumerate(tags)), {tag: index for index, tag in enumerate(tags)}
    tagger = None
    if type(config) in transformers.MODEL_FOR_TOKEN_CLASSIFICATION_MAPPING:
        tagger = transformers.AutoModelForTokenClassification.from_config(config)
        prefix = tagger.base_model_prefix
        names = [name for name, _ in tagger.named_parameters() if not name.startswith(f"{prefix}.")]
        if names == ["classifier.weight", "classifier.bias"]:
            setattr(tagger, prefix, encoder)
            tagger.classifier = head
            return tagger
    GuildhallConfig.register_for_auto_class()
    GuildhallForTokenClassification.register_for_auto_class("AutoModelForTokenClassification")
    tagger = GuildhallForTokenClassification(
        GuildhallConfig(encoder.config.to_dict(), id2label=config.id2label, label2id=config.label2id)
    )
    tagger.encoder, tagger.classifier = encoder, head
    return tagger


def _write_embedding_modules(directory: Path, spec: ModelSpec, head: EmbeddingHead) -> None:
    """Write the layout that sentence-transformers 5 and later read, which is not a dependency."""
    width = len(head.gains)
    paths = {
        "embedding_guildhall.SplittingTransformer": "",
        "sentence_transformers.models.Pooling": "1_Pooling",
        "sentence_transformers.models.Dense": "2_Dense",
        "sentence_transformers.models.Normalize": "3_Normalize",
        "embedding_guildhall.SampleAverage": "4_SampleAverage",
    }
    _copy_source_files(directory, "embedding_guildhall.py")
    documents = {
        MODULES_FILE_NAME: [
            {"idx": index, "name": str(index), "path": path, "type": name}
            for index, (name, path) in enumerate(paths.items())
        ],
        "sentence_bert_config.json": {"max_seq_length": spec.sequence_length},
        "1_Pooling/config.json": {"word_embedding_dimension": width}
        | {flag: pooling == get_pooling(spec) for flag, pooling in POOLING_FLAGS.items()},
        "4_SampleAverage/config.json": {},
        "2_Dense/config.json": {
            "in_features": width,
            "out_features": width,
            "bias": False,
            "activation_function": "torch.nn.modules.linear.Identity",
        },
    }
    for path in paths.values():
        (directory / path).mkdir(exist_ok=True)
    for path, document in documents.items():
        (directory / path).write_bytes(msgspec.json.encode(document))
    gains = head.gains.detach()
    safetensors.torch.save_file({"linear.weight": gains.diag()}, directory / "2_Dense/model.safetensors")


def _add_pipeline(directory: Path, class_name: str, model_class_name: str, *task_names: str) -> None:
    """Make transformers.pipeline use class_name, or fail without trust_remote_code."""
    pipeline = {"impl": f"pipelines_guildhall.{class_name}", "pt": [model_class_name]}
    update_config(directory, custom_pipelines=dict.fromkeys(task_names, pipeline))
    _copy_source_files(directory, "pipelines_guildhall.py")


def _copy_source_files(directory: Path, file_name: str) -> None:
    for name in (file_name, "splitting_guildhall.py"):
        source = Path(__file__).with_name(name).read_bytes()
        (directory / name).write_bytes(source.replace(b"from guildhall.models.", b"from ."))
