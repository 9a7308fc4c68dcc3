"""Validation of ModelSpec.options against a factory's own option type."""

from typing import TypeVar

import msgspec

from guildhall.accounting.manifest import ModelSpec
from guildhall.errors import InvalidInputError

T = TypeVar("T")


def parse_options(spec: ModelSpec, options_type: type[T]) -> T:
    try:
        return msgspec.convert(spec.options, options_type)
    except msgspec.ValidationError as error:
        raise InvalidInputError(f"options of model factory={spec.factory!r}: {error}") from error
