"""Loads a pretrained Hugging Face model, and finds where the result differs from its files.

Transformers only logs such differences. Loading tolerates them, because exports and past visits of a stored
model must stay readable. See journal/bugs/partial-checkpoints.md.
"""

import collections
import contextlib
import json
import logging
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

import safetensors
import torch
import transformers
from huggingface_hub.errors import EntryNotFoundError
from transformers.utils import ADAPTER_CONFIG_NAME, CONFIG_NAME, SAFE_WEIGHTS_INDEX_NAME, SAFE_WEIGHTS_NAME

from guildhall.accounting.manifest import ModelSpec
from guildhall.data.huggingface import fetch_file, find_local_file
from guildhall.errors import InvalidInputError

# Any other implementation needs a GPU, or makes transformers download and run a kernel.
LOCAL_ATTENTION_IMPLEMENTATIONS = ("eager", "sdpa")
# These download a kernel whenever the machine has a GPU.
REMOTE_KERNEL_MODEL_TYPES = ("mra", "rwkv", "yoso")
# Constants that earlier versions of transformers saved.
OBSOLETE_TENSOR_SUFFIXES = (".position_ids", ".token_type_ids", ".attn.bias", ".masked_bias", ".inv_freq")
MAX_LISTED_NAME_COUNT = 3
# By task kind, the class that also loads the pretrained head.
LANGUAGE_MODEL_CLASSES = {
    "masked-language-model": transformers.AutoModelForMaskedLM,
    "causal-language-model": transformers.AutoModelForCausalLM,
}


@dataclass(frozen=True)
class Checkpoint:
    name: str
    backbone: transformers.PreTrainedModel
    # Tensors of backbone that the files lack, and that are therefore random.
    missing_names: list[str]
    # Tensors of the files that backbone lacks, including those of task heads.
    unused_names: list[str]
    # backbone with its head, if a task needs that, and the tensors of that head that the files lack.
    language_model: transformers.PreTrainedModel | None = None
    missing_head_names: list[str] = field(default_factory=list)

    def verify_weights(self) -> None:
        """Raise InvalidInputError unless every weight has a finite value from the files."""
        if self.missing_names:
            hint = f", and have {_format_names(self.unused_names)} instead" if self.unused_names else ""
            raise _create_error(
                self.name,
                f"its weights lack the tensors {_format_names(self.missing_names)}, which would be "
                f"random{hint}; save the model itself, without a wrapper or adapters, with save_pretrained",
            )
        parameters = (self.language_model or self.backbone).named_parameters()
        if names := [name for name, parameter in parameters if not parameter.isfinite().all()]:
            raise _create_error(self.name, f"the tensors {_format_names(names)} contain NaN or infinity")

    def verify_head(self, permits_new_head: bool) -> None:
        """Raise InvalidInputError if the language model's head would start with random weights."""
        if self.missing_head_names and not permits_new_head:
            raise _create_error(
                self.name,
                f"its weights lack the language model's head {_format_names(self.missing_head_names)}, which "
                "would be random; use a model that was saved with its head, or, for "
                "kind='masked-language-model', set the option new_language_head=true",
            )

    def verify_architecture(self) -> None:
        """Raise InvalidInputError if the files describe another function than backbone computes."""
        backbone, config = self.backbone, self.backbone.config
        prefix = backbone.base_model_prefix + "."
        part_names = {name.partition(".")[0] for name in backbone.state_dict()}
        if names := [
            name
            for name in self.unused_names
            if name.removeprefix(prefix).partition(".")[0] in part_names
            and not name.endswith(OBSOLETE_TENSOR_SUFFIXES)
        ]:
            raise _create_error(
                self.name,
                f"the encoder that {CONFIG_NAME} describes would ignore the tensors {_format_names(names)}; "
                f"correct {CONFIG_NAME}, or save the intended model with save_pretrained",
            )
        class_name = type(backbone).__name__
        custom_class = getattr(config, "auto_map", {}).get("AutoModel", class_name)
        if custom_class.rpartition(".")[2] != class_name:
            raise _create_error(
                self.name,
                f"its auto_map requires {custom_class!r} instead of {class_name}, and remote code "
                "is never run",
            )
        position_type = getattr(config, "position_embedding_type", "absolute")
        if position_type != "absolute" and not hasattr(type(config)(), "position_embedding_type"):
            raise _create_error(
                self.name, f"{class_name} would ignore its position_embedding_type={position_type!r}"
            )


def verify_files(spec: ModelSpec) -> None:
    """Refuse the files for which loading would fetch another model or a kernel, or change the weights."""
    name, revision = _get_name(spec), spec.revision or None
    with _report_errors(name):
        if _has_adapter(name, revision):
            raise _create_error(
                name,
                f"it has {ADAPTER_CONFIG_NAME}, and the new adapters would replace that adapter; merge it "
                "with PEFT's merge_and_unload, and save the result to a new directory",
            )
        settings = _read_settings(name, revision)
        if settings.get("quantization_config"):
            raise _create_error(
                name, f"its {CONFIG_NAME} has a quantization_config; use the unquantized model"
            )
        if (model_type := settings.get("model_type")) in REMOTE_KERNEL_MODEL_TYPES:
            raise _create_error(name, f"{model_type=} downloads kernels, and remote code is never run")


def verify_tensors(spec: ModelSpec, prefix: str) -> None:
    """Refuse loaded files with two values for a weight, or integers as one. prefix is the task model's."""
    name, revision = _get_name(spec), spec.revision or None
    weights_file, index_file = (
        find_local_file(name, each, revision) for each in (SAFE_WEIGHTS_NAME, SAFE_WEIGHTS_INDEX_NAME)
    )
    tensor_counts: collections.Counter[str] = collections.Counter()
    with _report_errors(name):
        paths = [weights_file] if weights_file else []
        if index_file and index_file.is_file():
            shard_names = set(json.loads(index_file.read_bytes())["weight_map"].values())
            paths += [index_file.with_name(each) for each in shard_names]
        for path in filter(Path.is_file, set(paths)):
            with safetensors.safe_open(path, "pt") as file:
                for tensor in file.keys():  # noqa: SIM118
                    tensor_counts[tensor.removeprefix(f"{prefix}.")] += 1
                    if tensor.endswith(".weight") and file.get_slice(tensor).get_dtype()[0] in "IU":
                        raise _create_error(name, f"{tensor=} has integers; use the unquantized model")
    if names := sorted(tensor for tensor, count in tensor_counts.items() if count > 1):
        raise _create_error(
            name,
            f"its files have the tensors {_format_names(names)} twice, as when shards are saved beside an "
            f"earlier {SAFE_WEIGHTS_NAME}; save the intended model to a new directory",
        )


def load_checkpoint(spec: ModelSpec) -> Checkpoint:
    """Load the weights from the model or directory that spec.tokenizer names, so that the two match."""
    name, revision = _get_name(spec), spec.revision or None
    # Progress bars and Transformers' own log format would interleave with the process's JSON logs.
    transformers.logging.disable_progress_bar()
    transformers.logging.disable_default_handler()
    transformers.logging.enable_propagation()
    text_kind = spec.tasks[spec.text_task_index].kind_name if spec.has_text_task else ""
    model_class = LANGUAGE_MODEL_CLASSES.get(text_kind, transformers.AutoModel)
    has_head = text_kind in LANGUAGE_MODEL_CLASSES
    with _report_errors(name), _hide_load_report() if has_head else contextlib.nullcontext():
        settings = {} if _has_local_adapter(name, revision) else _read_settings(name, revision)
        attention = settings.get("_attn_implementation") or settings.get("attn_implementation")
        attention = attention if attention in LOCAL_ATTENTION_IMPLEMENTATIONS else None
        if spec.has_task_heads:
            # With large logits, the float32 gradient of the fused kernel is far off: by 21% for Pythia-14m.
            # The entries of other models were recorded with that kernel.
            attention = "eager"
        model, report = model_class.from_pretrained(
            # After an interrupted download, only loading by name fetches the missing files.
            _find_local_directory(name, revision) or name,
            revision=revision,
            dtype=torch.float32,
            use_safetensors=True,
            trust_remote_code=False,
            use_kernels=False,
            attn_implementation=attention,
            # In transformers 5.3, this key of config.json would override the previous argument.
            _attn_implementation=attention,
            experts_implementation=None,
            return_dict=True,
            output_loading_info=True,
            ignore_mismatched_sizes=True,
        )
    if mismatches := sorted(report["mismatched_keys"]):
        tensor, shape, expected_shape = mismatches[0]
        raise _create_error(
            name, f"{tensor=} has shape={tuple(shape)}, but {CONFIG_NAME} requires {tuple(expected_shape)}"
        )
    backbone, prefix = (model.base_model, f"{model.base_model_prefix}.") if has_head else (model, "")
    # The pooler is unused, and where a checkpoint omits it, its random weights would enter the digest.
    backbone.pooler = None
    missing_names = sorted(model.state_dict().keys() & report["missing_keys"])
    return Checkpoint(
        name,
        backbone,
        [each for each in missing_names if each.startswith(prefix)],
        sorted(report["unexpected_keys"]),
        model if has_head else None,
        [each for each in missing_names if not each.startswith(prefix)],
    )


def _get_name(spec: ModelSpec) -> str:
    if spec.tokenizer == "hashing":
        raise InvalidInputError("factory='huggingface' requires tokenizer to name a pretrained model")
    return spec.tokenizer


def _find_local_directory(name: str, revision: str | None) -> Path | None:
    """Return the directory from which the model loads without a request, if there is one."""
    weights_file, config_file = (
        find_local_file(name, file_name, revision) for file_name in (SAFE_WEIGHTS_NAME, CONFIG_NAME)
    )
    return weights_file.parent if weights_file and config_file else None


def _has_local_adapter(name: str, revision: str | None) -> bool:
    path = find_local_file(name, ADAPTER_CONFIG_NAME, revision)
    return path is not None and path.is_file()


def _has_adapter(name: str, revision: str | None) -> bool:
    if _find_local_directory(name, revision) is None:
        with contextlib.suppress(EntryNotFoundError):
            fetch_file(name, ADAPTER_CONFIG_NAME, revision)
    return _has_local_adapter(name, revision)


def _read_settings(name: str, revision: str | None) -> dict[str, Any]:
    return dict(json.loads(fetch_file(name, CONFIG_NAME, revision).read_bytes()))


@contextlib.contextmanager
def _report_errors(name: str) -> Iterator[None]:
    """The libraries raise many unrelated types for damaged files, such as SafetensorError and TypeError."""
    try:
        yield
    except InvalidInputError:
        raise
    except Exception as error:
        # Transformers words a network error as a missing file, and chains the real one.
        cause = f" Caused by: {error.__context__}" if error.__context__ else ""
        raise _create_error(name, f"{type(error).__name__}: {error}{cause}") from error


@contextlib.contextmanager
def _hide_load_report() -> Iterator[None]:
    """Transformers calls a checkpoint without a language head corrupted. Checkpoint has its own checks."""

    def is_error(record: logging.LogRecord) -> bool:
        return record.levelno >= logging.ERROR

    logger = logging.getLogger("transformers.modeling_utils")
    logger.addFilter(is_error)
    try:
        yield
    finally:
        logger.removeFilter(is_error)


def _create_error(name: str, cause: str) -> InvalidInputError:
    return InvalidInputError(f"pretrained model {name!r} cannot be loaded: {cause}")


def _format_names(names: list[str]) -> str:
    remaining_count = len(names) - MAX_LISTED_NAME_COUNT
    return str(names[:MAX_LISTED_NAME_COUNT]) + (
        f" and {remaining_count} more" if remaining_count > 0 else ""
    )
