"""The files with which transformers and PEFT load a model of the huggingface factory."""

from pathlib import Path

import msgspec
import peft
import torch
import transformers

from guildhall.accounting.manifest import ModelSpec
from guildhall.data.huggingface import parse_definition, read_definition
from guildhall.formats.weights import Vector
from guildhall.models.checkpoint import load_checkpoint
from guildhall.models.flat import FlatModel
from guildhall.models.huggingface import LoraOptions, create_adapter_config
from guildhall.models.modeling_guildhall import GuildhallConfig, GuildhallForSequenceClassification
from guildhall.models.options import parse_options

ADAPTER_DIRECTORY_NAME = "adapter"


def write_transformers_files(directory: Path, model: FlatModel, weights: Vector) -> None:
    """Write the classifier with merged adapters, its tokenizer, and the unmerged adapters.

    The adapters need a subdirectory, because transformers would load them instead of the classifier. A model
    without labelled tasks has only its encoder written.
    """
    spec = model.spec
    tensors = dict(zip(model.parameter_shapes, model.split_weights(torch.tensor(weights)), strict=True))
    backbone = load_checkpoint(spec).backbone
    adapter_config = create_adapter_config(backbone, parse_options(spec, LoraOptions))
    adapter_config.task_type = peft.TaskType.FEATURE_EXTRACTION
    # PEFT records this name, which would otherwise be a path in this machine's cache.
    backbone.name_or_path = backbone.config.name_or_path = spec.tokenizer
    adapted = peft.get_peft_model(backbone, adapter_config, revision=spec.revision or None)
    # Where a stored model's checkpoint lacks tensors, each load draws other random ones.
    backbone.load_state_dict(model.module.encoder.get_submodule("backbone").state_dict())
    _set_parameters(backbone, "encoder.backbone.", tensors)
    adapted.save_pretrained(directory / ADAPTER_DIRECTORY_NAME, save_embedding_layers=False)

    exported = adapted.merge_and_unload()
    if any(task.labels for task in spec.tasks):
        exported = _create_classifier(spec, exported)
        _set_parameters(
            exported.classifier, "trunk.classifier." if spec.has_masked_task else "trunk.", tensors
        )
    exported.save_pretrained(directory)
    _create_tokenizer(spec, backbone.config).save_pretrained(directory)


def _set_parameters(module: torch.nn.Module, prefix: str, tensors: dict[str, torch.Tensor]) -> None:
    for name, tensor in tensors.items():
        if name.startswith(prefix):
            module.get_parameter(name.removeprefix(prefix)).data.copy_(tensor)


def _create_classifier(
    spec: ModelSpec, encoder: transformers.PreTrainedModel
) -> GuildhallForSequenceClassification:
    # Registration makes save_pretrained copy the classes' source file.
    GuildhallConfig.register_for_auto_class()
    GuildhallForSequenceClassification.register_for_auto_class("AutoModelForSequenceClassification")
    tasks = [task for task in spec.tasks if task.labels]
    config = GuildhallConfig(
        encoder_config=encoder.config.to_dict(),
        trunk_width=parse_options(spec, LoraOptions).trunk_width,
        tasks=msgspec.to_builtins(tasks),
        task_name=tasks[0].name,
    )
    classifier = GuildhallForSequenceClassification(config)
    classifier.encoder = encoder
    # A stored default would silently classify for another task than the user means.
    classifier.config.task_name = None
    return classifier


def _create_tokenizer(
    spec: ModelSpec, config: transformers.PreTrainedConfig
) -> transformers.PreTrainedTokenizerFast:
    """Use only tokenizer.json, as training does; AutoTokenizer also applies the settings of other files."""
    tokenizer = parse_definition(read_definition(spec.tokenizer, spec.revision or None))
    pad_token_id = getattr(config, "eos_token_id", 0) if config.pad_token_id is None else config.pad_token_id
    return transformers.PreTrainedTokenizerFast(
        tokenizer_object=tokenizer,
        pad_token=tokenizer.id_to_token(pad_token_id),
        model_max_length=spec.sequence_length,
        model_input_names=["input_ids", "attention_mask"],
    )
