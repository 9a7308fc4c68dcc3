"""The tokenizer files and configuration keys of an export, in a form that transformers 4 and 5 both read."""

import json
import shutil
from pathlib import Path
from typing import Any

from guildhall.accounting.manifest import ModelSpec
from guildhall.data.huggingface import TOKENIZER_FILE_NAME, parse_definition, read_definition
from guildhall.data.masking import get_mask_token
from guildhall.data.tokenizer import load_tokenizer
from guildhall.models.options import uses_masks

TOKENIZER_SOURCE_NAME = "tokenization_guildhall.py"
# By model type, the keys of transformers 4 that differ from those in rope_parameters.
LEGACY_ROPE_KEYS = {
    "gpt_neox": {"rope_theta": "rotary_emb_base", "partial_rotary_factor": "rotary_pct"},
    "gpt_neox_japanese": {"rope_theta": "rotary_emb_base", "partial_rotary_factor": "rotary_pct"},
    "modernbert": {"rope_theta": "global_rope_theta", "rope_local_base_freq": "local_rope_theta"},
    "modernbert-decoder": {"rope_theta": "global_rope_theta", "rope_local_base_freq": "local_rope_theta"},
}


def write_tokenizer(
    spec: ModelSpec,
    config: Any,
    separator_token: int | None,
    directory: Path,
    *,
    has_length_limit: bool = True,
) -> None:
    """Use only tokenizer.json, as training does; AutoTokenizer also applies the settings of other files."""
    tokenizer = parse_definition(read_definition(spec.tokenizer, spec.revision or None))
    tokenizer.save(str(directory / TOKENIZER_FILE_NAME))
    model = json.loads(tokenizer.to_str())["model"]
    text_tokenizer = load_tokenizer(spec)
    prefix_length, special_tokens = (
        text_tokenizer.special_token_counts[0],
        text_tokenizer.add_special_tokens([]),
    )
    # Naming a token that is not an added one would change how texts are tokenized.
    added_tokens = tokenizer.get_added_tokens_decoder()
    special_indexes = sorted(index for index, token in added_tokens.items() if token.special)
    candidates = {
        "pad_token": [*_list_tokens(config, "pad"), *_list_tokens(config, "eos"), *special_indexes],
        "bos_token": _list_tokens(config, "bos"),
        "eos_token": _list_tokens(config, "eos"),
        "unk_token": [model.get("unk_id"), tokenizer.token_to_id(model.get("unk_token") or "")],
        "cls_token": special_tokens[:prefix_length][:1],
        "sep_token": special_tokens[prefix_length:][-1:],
    }
    indexes = {name: next((x for x in each if x in added_tokens), None) for name, each in candidates.items()}
    if indexes["pad_token"] is None:
        indexes["pad_token"] = next(iter(_list_tokens(config, "pad")), None)
    if spec.has_task_heads and uses_masks(spec):
        indexes["mask_token"] = get_mask_token(spec)
    type_names = [] if separator_token is None else ["token_type_ids"]
    settings = {
        "tokenizer_class": "PreTrainedTokenizerFast",
        "auto_map": {"AutoTokenizer": [None, "tokenization_guildhall.GuildhallTokenizer"]},
        "model_input_names": ["input_ids", *type_names, "attention_mask"],
        **({"model_max_length": spec.sequence_length} if has_length_limit else {}),
        **{name: tokenizer.id_to_token(index) for name, index in indexes.items() if index is not None},
    }
    shutil.copyfile(Path(__file__).with_name(TOKENIZER_SOURCE_NAME), directory / TOKENIZER_SOURCE_NAME)
    (directory / "tokenizer_config.json").write_text(json.dumps(settings, indent=2))


def update_config(directory: Path, **settings: Any) -> None:
    """Add settings to config.json, and the keys without which transformers 4 would use its defaults."""
    path = directory / "config.json"
    config = json.loads(path.read_bytes()) | settings
    _add_legacy_rope_keys(config)
    path.write_text(json.dumps(config, indent=2))


def _list_tokens(config: Any, role: str) -> list[int]:
    """config.json may have a list, null or a negative number."""
    value = getattr(config, f"{role}_token_id", None)
    return [
        each for each in (value if isinstance(value, list) else [value]) if each is not None and each >= 0
    ]


def _add_legacy_rope_keys(config: dict[str, Any]) -> None:
    for value in config.values():
        if isinstance(value, dict):
            _add_legacy_rope_keys(value)
    if not (parameters := config.get("rope_parameters")):
        return
    scaling = dict(parameters.get("full_attention") or parameters)
    values = {name: scaling.pop(name) for name in ("rope_theta", "partial_rotary_factor") if name in scaling}
    if scaling.get("rope_type", "default") != "default":
        values["rope_scaling"] = scaling
    if local_parameters := parameters.get("sliding_attention"):
        values["rope_local_base_freq"] = local_parameters["rope_theta"]
    keys = LEGACY_ROPE_KEYS.get(config.get("model_type", ""), {})
    config.update({keys.get(name, name): value for name, value in values.items()})
