"""How a pretrained model marks the second text of a pair, and how it pools a text's embedding."""

import json
from typing import Any, Literal, get_args

from guildhall.accounting.manifest import ModelSpec
from guildhall.errors import InvalidInputError

# The names of sentence-transformers.
Pooling = Literal["mean", "cls", "lasttoken"]
POOLING_OPTION = "embedding_pooling"
MODULES_FILE_NAME = "modules.json"
# Versions of sentence-transformers before 6 store one flag for each mode.
POOLING_FLAGS: dict[str, Pooling] = {
    "pooling_mode_mean_tokens": "mean",
    "pooling_mode_cls_token": "cls",
    "pooling_mode_lasttoken": "lasttoken",
}


def get_pooling(spec: ModelSpec) -> str:
    return str(spec.options.get(POOLING_OPTION, "mean")) if spec.factory == "huggingface" else "mean"


def find_segment_separator(spec: ModelSpec) -> int | None:
    """Return the token after which a pair has token type 1, or None if its tokenizer uses only type 0."""
    # Imported here, because it needs the huggingface extra.
    from guildhall.data.huggingface import parse_definition, read_definition

    pair = parse_definition(read_definition(spec.tokenizer, spec.revision or None)).encode("a", "b")
    if 1 not in pair.type_ids:
        return None
    index = pair.type_ids.index(1) - 1
    return int(pair.ids[index]) if pair.special_tokens_mask[index] else None


def read_checkpoint_pooling(spec: ModelSpec) -> Pooling:
    """Return the pooling of a sentence-transformers model. Any other model gets the mean, as there."""
    modes: list[str] = []
    for module in _read_json(spec, MODULES_FILE_NAME) or []:
        match module["type"].rpartition(".")[2]:
            case "Transformer" | "Normalize":
                pass
            case "Pooling":
                settings = _read_json(spec, f"{module['path']}/config.json") or {}
                flags = [key for key, value in settings.items() if key.startswith("pooling_mode_") and value]
                mode = settings.get("pooling_mode") or [POOLING_FLAGS.get(flag, flag) for flag in flags]
                modes += [mode] if isinstance(mode, str) else mode
            case module_type:
                modes.append(module_type)
    for pooling in get_args(Pooling):
        if (modes or ["mean"]) == [pooling]:
            return pooling  # type: ignore[no-any-return]
    raise InvalidInputError(
        f"pretrained model {spec.tokenizer!r} computes its embeddings with {modes}, but only one of "
        f"{get_args(Pooling)} is supported; use another model, or set the option {POOLING_OPTION} to replace "
        "that computation"
    )


def _read_json(spec: ModelSpec, file_name: str) -> Any:
    """Return None if the model has no such file."""
    from huggingface_hub.errors import RemoteEntryNotFoundError

    from guildhall.data.huggingface import fetch_file

    try:
        path = fetch_file(spec.tokenizer, file_name, spec.revision or None)
        return json.loads(path.read_bytes()) if path.exists() else None
    except RemoteEntryNotFoundError:
        return None
    except (OSError, ValueError) as error:
        raise InvalidInputError(
            f"{file_name} of pretrained model {spec.tokenizer!r} cannot be read: {error}; set the option "
            f"{POOLING_OPTION} to do without it"
        ) from error
