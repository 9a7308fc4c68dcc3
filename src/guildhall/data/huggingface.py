"""Hugging Face tokenizers, loaded without transformers so that PyTorch is not imported."""

from pathlib import Path

import huggingface_hub
import tokenizers

# The base error of the hub's HTTP library, which differs between its major versions.
from huggingface_hub.errors import HTTPError  # type: ignore[attr-defined]

from guildhall.accounting.records import compute_sha256
from guildhall.data.token_parts import count_parts, split_tokens
from guildhall.errors import InvalidInputError

TOKENIZER_FILE_NAME = "tokenizer.json"
MASK_TOKEN_NAMES = ("[MASK]", "<mask>")


class HuggingFaceTokenizer:
    def __init__(
        self, name: str, vocabulary_size: int, sequence_length: int, revision: str | None = None
    ) -> None:
        definition = read_definition(name, revision)
        self.digest = compute_sha256(definition)
        self._tokenizer = parse_definition(definition)
        # The indexes of a vocabulary may have gaps.
        if (token_count := 1 + max(self._tokenizer.get_vocab().values(), default=0)) > vocabulary_size:
            raise InvalidInputError(
                f"tokenizer={name!r} has more tokens than vocabulary_size={vocabulary_size}; "
                f"set vocabulary_size={token_count}"
            )
        self._max_text_length = sequence_length - self._tokenizer.num_special_tokens_to_add(is_pair=False)
        if self._max_text_length <= 0:
            raise InvalidInputError(
                f"sequence_length={sequence_length} holds only the special tokens of tokenizer={name!r}"
            )
        try:
            prefix, _, suffix = self._tokenize_text("a")
        except Exception as error:
            raise InvalidInputError(f"tokenizer={name!r} cannot encode text: {error}") from error
        self.special_token_counts = len(prefix), len(suffix)
        self._prefix, self._suffix = prefix, suffix

    def get_mask_token(self) -> int:
        for name in MASK_TOKEN_NAMES:
            if (token := self._tokenizer.token_to_id(name)) is not None:
                return int(token)
        raise InvalidInputError(
            f"kind='masked-token' requires a tokenizer with one of {MASK_TOKEN_NAMES}, or "
            "factory='huggingface' with the option mask_token_index"
        )

    def decode_token(self, token: int) -> str:
        return str(self._tokenizer.decode([token], skip_special_tokens=False))

    def encode_text(self, text: str) -> list[int]:
        prefix, tokens, suffix = self._tokenize_text(text)
        return prefix + tokens[: self._max_text_length] + suffix

    def split_text(self, text: str) -> list[list[int]]:
        prefix, tokens, suffix = self._tokenize_text(text)
        return [prefix + part + suffix for part in split_tokens(tokens, self._max_text_length)]

    def count_samples(self, text: str) -> int:
        return count_parts(len(self._tokenizer.encode(text, add_special_tokens=False)), self._max_text_length)

    def encode_pair(self, first: str, second: str) -> list[int]:
        return list(self._tokenizer.encode(first, second).ids)

    def locate_tokens(self, text: str) -> list[tuple[int, int, int]]:
        encoding = self._tokenizer.encode(text, add_special_tokens=False)
        return [
            (token, start, end) for token, (start, end) in zip(encoding.ids, encoding.offsets, strict=True)
        ]

    def add_special_tokens(self, tokens: list[int]) -> list[int]:
        return self._prefix + tokens + self._suffix

    def _tokenize_text(self, text: str) -> tuple[list[int], list[int], list[int]]:
        """Return the special tokens before the text, the text's own tokens, and the special ones after it."""
        encoding = self._tokenizer.encode(text)
        tokens = encoding.ids
        sequence_ids = encoding.sequence_ids
        start = sequence_ids.index(0) if 0 in sequence_ids else 0
        end = start + sequence_ids.count(0)
        return tokens[:start], tokens[start:end], tokens[end:]


def find_special_mask_token(name: str, revision: str | None) -> int | None:
    """MPNet has "[MASK]" as an ordinary word, which get_mask_token returns, beside its special "<mask>"."""
    added_tokens = parse_definition(read_definition(name, revision)).get_added_tokens_decoder()
    indexes = (index for index, token in added_tokens.items() if token.content in MASK_TOKEN_NAMES)
    return min(indexes, default=None)


def find_local_file(name: str, file_name: str, revision: str | None = None) -> Path | None:
    """Prefer the hub's cache, so that a restart depends on neither the hub nor its latest revision."""
    if Path(name).is_dir():
        return Path(name, file_name)
    path = huggingface_hub.try_to_load_from_cache(name, file_name, revision=revision)
    return Path(path) if isinstance(path, str) else None


def fetch_file(name: str, file_name: str, revision: str | None = None) -> Path:
    local_file = find_local_file(name, file_name, revision)
    return local_file or Path(huggingface_hub.hf_hub_download(name, file_name, revision=revision))


def resolve_commit(name: str, revision: str | None) -> str:
    """Return the commit hash from which this machine loads a branch, tag or commit of a repository."""
    # The hub's cache has one directory per commit, named by its hash.
    return _fetch_definition_file(name, revision).parent.name


def read_definition(name: str, revision: str | None) -> bytes:
    return _fetch_definition_file(name, revision).read_bytes()


def parse_definition(definition: bytes) -> tokenizers.Tokenizer:
    """Return a tokenizer without the saved settings that pad, truncate or randomize its tokens."""
    try:
        tokenizer: tokenizers.Tokenizer = tokenizers.Tokenizer.from_buffer(definition)
    except ValueError as error:
        raise InvalidInputError(f"{TOKENIZER_FILE_NAME} is invalid: {error}") from error
    tokenizer.no_padding()
    tokenizer.no_truncation()
    if isinstance(tokenizer.model, tokenizers.models.BPE):
        tokenizer.model.dropout = None
    return tokenizer


def _fetch_definition_file(name: str, revision: str | None) -> Path:
    try:
        path = fetch_file(name, TOKENIZER_FILE_NAME, revision)
        path.open("rb").close()
    except (OSError, ValueError) as error:
        raise InvalidInputError(
            f"tokenizer={name!r} is not 'hashing', or a directory or Hugging Face model that has "
            f"{TOKENIZER_FILE_NAME} at revision={revision or 'main'!r}: {error}"
        ) from error
    except HTTPError as error:
        raise InvalidInputError(f"the download of tokenizer={name!r} failed: {error}") from error
    return path
