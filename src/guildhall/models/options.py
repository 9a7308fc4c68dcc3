"""Defaults and validation of ModelSpec.options."""

from collections.abc import Mapping
from typing import TypeVar

import msgspec

from guildhall.accounting.manifest import ModelSpec
from guildhall.errors import InvalidInputError

T = TypeVar("T")


def complete_options(spec: ModelSpec, existing_options: Mapping[str, object] | None = None) -> ModelSpec:
    """Return spec with the defaults of a new cooperative. An existing one keeps those that it has.

    They are stored with the model, because an absent option must keep its meaning in every existing ledger.
    """
    if spec.factory != "huggingface":
        return spec
    # These reach a given accuracy soonest; see journal/pretrained-encoders.md.
    defaults: dict[str, bool | int | float | str] = {"pretrained_dropout": False}
    if not spec.options.get("target_modules"):
        defaults["adapted_layer_count"] = 3
    if existing_options is not None:
        defaults = {name: value for name, value in defaults.items() if name in existing_options}
    return msgspec.structs.replace(spec, options=defaults | spec.options)


def parse_options(spec: ModelSpec, options_type: type[T]) -> T:
    try:
        return msgspec.convert(spec.options, options_type)
    except msgspec.ValidationError as error:
        raise InvalidInputError(f"options of model factory={spec.factory!r}: {error}") from error
