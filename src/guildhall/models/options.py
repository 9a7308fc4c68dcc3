"""Defaults and validation of ModelSpec.options."""

from collections.abc import Mapping
from typing import TypeVar

import msgspec

from guildhall.accounting.manifest import ModelSpec
from guildhall.accounting.steps.noise_floor import MIN_SAMPLE_COUNT, get_min_sample_count
from guildhall.data.masking import MASK_TOKEN_OPTION
from guildhall.data.pretrained_inputs import POOLING_OPTION, read_checkpoint_pooling
from guildhall.data.tokenizer import load_tokenizer
from guildhall.errors import InvalidInputError

T = TypeVar("T")

DEFAULT_ADAPTED_LAYER_COUNT = 3
ALL_LINEAR = "all-linear"


def complete_options(
    spec: ModelSpec, existing_options: Mapping[str, object] | None = None, had_masked_task: bool = True
) -> ModelSpec:
    """Return spec with the defaults of a new cooperative. An existing one keeps those that it has.

    They are stored with the model, because an absent option must keep its meaning in every existing ledger.
    """
    if spec.factory != "huggingface":
        return spec
    has_mask_option = MASK_TOKEN_OPTION in spec.options
    if has_mask_option and not uses_masks(spec) and MASK_TOKEN_OPTION not in (existing_options or {}):
        raise InvalidInputError(
            f"{MASK_TOKEN_OPTION} has no effect without a task of kind='masked-token' or "
            "'masked-language-model'"
        )
    # These reach a given accuracy soonest; see journal/pretrained-encoders.md.
    defaults: dict[str, bool | int | float | str] = {"pretrained_dropout": False}
    if not spec.options.get("target_modules"):
        defaults["adapted_layer_count"] = DEFAULT_ADAPTED_LAYER_COUNT
        # These tasks differ more from pretraining than a label does; see journal/task-heads.md.
        if spec.has_task_heads or (existing_options or {}).get("target_modules") == ALL_LINEAR:
            # The first steps overshoot, which a frozen language head tolerates least.
            alpha = (existing_options or {}).get("lora_alpha")
            default_alpha = 1 if spec.is_pretrained_language_model else 2 if spec.has_text_task else 8
            defaults |= {
                "target_modules": ALL_LINEAR,
                "lora_alpha": alpha if isinstance(alpha, int) else default_alpha,
            }
    # The default MiniLM has no functional dropout, and any further option would raise its noise floor.
    if (
        get_min_sample_count(msgspec.structs.replace(spec, options=defaults | spec.options))
        > MIN_SAMPLE_COUNT
    ):
        defaults["functional_dropout"] = False
    if existing_options is not None:
        defaults = {name: value for name, value in defaults.items() if name in existing_options}
    if existing_options and isinstance(index := existing_options.get(MASK_TOKEN_OPTION), int):
        defaults[MASK_TOKEN_OPTION] = index
    elif uses_masks(spec) and not has_mask_option and (existing_options is None or not had_masked_task):
        defaults |= _choose_mask_option(spec)
    if any(task.kind == "pair-embedding" for task in spec.tasks) and POOLING_OPTION not in spec.options:
        pooling = (existing_options or {}).get(POOLING_OPTION) or read_checkpoint_pooling(spec)
        defaults |= {} if pooling == "mean" else {POOLING_OPTION: str(pooling)}
    return msgspec.structs.replace(spec, options=defaults | spec.options)


def uses_masks(spec: ModelSpec) -> bool:
    return any(task.kind_name.startswith("masked-") for task in spec.tasks)


def _choose_mask_option(spec: ModelSpec) -> dict[str, int]:
    """Return no option if its absence means the same."""
    if spec.tokenizer == "hashing":
        return {}
    # This raises a clear error if the huggingface extra is not installed.
    default_index = load_tokenizer(spec).get_mask_token()
    from guildhall.data.huggingface import find_special_mask_token

    index = find_special_mask_token(spec.tokenizer, spec.revision or None)
    return {} if index is None or index == default_index else {MASK_TOKEN_OPTION: index}


def parse_options(spec: ModelSpec, options_type: type[T]) -> T:
    try:
        return msgspec.convert(spec.options, options_type)
    except msgspec.ValidationError as error:
        raise InvalidInputError(f"options of model factory={spec.factory!r}: {error}") from error
