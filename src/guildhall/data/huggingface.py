"""Hugging Face tokenizers, loaded without transformers so that PyTorch is not imported."""

from pathlib import Path

import huggingface_hub
import tokenizers

from guildhall.accounting.records import compute_sha256
from guildhall.errors import InvalidInputError

TOKENIZER_FILE_NAME = "tokenizer.json"


class HuggingFaceTokenizer:
    def __init__(self, name: str, vocabulary_size: int, sequence_length: int) -> None:
        definition = _read_definition(name)
        self.digest = compute_sha256(definition)
        self._tokenizer = tokenizers.Tokenizer.from_buffer(definition)
        if (token_count := self._tokenizer.get_vocab_size()) > vocabulary_size:
            raise InvalidInputError(
                f"tokenizer={name!r} has more tokens than vocabulary_size={vocabulary_size}; "
                f"set vocabulary_size={token_count}"
            )
        if sequence_length <= self._tokenizer.num_special_tokens_to_add(is_pair=False):
            raise InvalidInputError(
                f"sequence_length={sequence_length} holds only the special tokens of tokenizer={name!r}"
            )
        self._tokenizer.no_padding()
        self._tokenizer.enable_truncation(sequence_length)

    def encode_text(self, text: str) -> list[int]:
        return list(self._tokenizer.encode(text).ids)


def _read_definition(name: str) -> bytes:
    try:
        if Path(name).is_dir():
            return Path(name, TOKENIZER_FILE_NAME).read_bytes()
        return Path(huggingface_hub.hf_hub_download(name, TOKENIZER_FILE_NAME)).read_bytes()
    except (OSError, ValueError) as error:
        raise InvalidInputError(
            f"tokenizer={name!r} is not 'hashing', or a directory or Hugging Face model that has "
            f"{TOKENIZER_FILE_NAME}: {error}"
        ) from error
