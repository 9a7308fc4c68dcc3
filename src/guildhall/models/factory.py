"""Construction of the model that a ModelSpec describes, from locally installed code."""

import functools
import pkgutil

import msgspec
import torch

from guildhall.accounting.manifest import ModelSpec
from guildhall.data.hashing import derive_seed
from guildhall.data.kinds import list_kinds
from guildhall.data.masking import verify_mask_option
from guildhall.errors import IntegrityError, InvalidInputError
from guildhall.models.conformance import verify_conformance
from guildhall.models.flat import FlatModel
from guildhall.models.split import ModelFactory, SplitModel
from guildhall.models.validation import validate_module

BUILT_IN_FACTORIES = {
    "standin": "guildhall.models.standin:create_standin",
    "huggingface": "guildhall.models.huggingface:create_lora_model",
}


def build_model(spec: ModelSpec) -> FlatModel:
    """Return the validated model. Equal specs share one instance, also with processes forked later.

    This imports the module that spec.factory names, so spec must come from a source that the caller trusts.
    """
    return _build_verified_model(_encode_spec(spec), is_new=False)


def build_new_model(spec: ModelSpec) -> FlatModel:
    """Like build_model, with the checks that must not stop a cooperative which already has the model."""
    verify_mask_option(spec)
    return _build_verified_model(_encode_spec(spec), is_new=True)


def build_stored_model(spec: ModelSpec) -> FlatModel:
    """Like build_model, for reading only. Releases before 0.5.0 trained models that build_model refuses."""
    return _build_cached_model(_encode_spec(spec))


def build_exported_model(spec: ModelSpec, model_digest: str) -> FlatModel:
    """Like build_stored_model, but raises IntegrityError unless the result has model_digest."""
    model = build_stored_model(spec)
    if model.digest != model_digest:
        raise IntegrityError(
            f"the locally built model has digest={model.digest}, but the export requires "
            f"model_digest={model_digest}; its code, frozen weights or tokenizer differ"
        )
    return model


def _encode_spec(spec: ModelSpec) -> bytes:
    return msgspec.json.encode(spec, order="sorted")


def _build_verified_model(encoded_spec: bytes, *, is_new: bool) -> FlatModel:
    _verify_pretrained_model(encoded_spec, is_new)
    return _require_conformance(_build_cached_model(encoded_spec))


@functools.lru_cache(maxsize=4)
def _verify_pretrained_model(encoded_spec: bytes, is_new: bool) -> None:
    spec = msgspec.json.decode(encoded_spec, type=ModelSpec)
    if spec.factory == "huggingface":
        # This raises a clear error if the huggingface extra is not installed.
        _import_factory(spec.factory)
        from guildhall.models.huggingface import verify_pretrained_model

        verify_pretrained_model(spec, lambda: _build_cached_model(encoded_spec).module, is_new)


@functools.lru_cache(maxsize=4)
def _build_cached_model(encoded_spec: bytes) -> FlatModel:
    spec = msgspec.json.decode(encoded_spec, type=ModelSpec)
    for kind in list_kinds(spec):
        kind.validate_task()
    factory = _import_factory(spec.factory)
    torch.default_generator.manual_seed(derive_seed("initialization", spec.seed))
    module = factory(spec)
    if not isinstance(module, SplitModel):
        raise InvalidInputError(
            f"model factory={spec.factory!r} returned {type(module).__name__}; expected SplitModel"
        )
    validate_module(module, spec)
    return FlatModel(module, spec)


@functools.lru_cache(maxsize=4)
def _require_conformance(model: FlatModel) -> FlatModel:
    verify_conformance(model.module, model.spec)
    return model


def _import_factory(name: str) -> ModelFactory:
    if name not in BUILT_IN_FACTORIES and ":" not in name:
        raise InvalidInputError(
            f"model factory={name!r} is not in {list(BUILT_IN_FACTORIES)} or 'package.module:function'"
        )
    try:
        factory: ModelFactory = pkgutil.resolve_name(BUILT_IN_FACTORIES.get(name, name))
    except (ImportError, AttributeError, ValueError) as error:
        raise InvalidInputError(f"model factory={name!r} cannot be imported: {error}") from error
    return factory
