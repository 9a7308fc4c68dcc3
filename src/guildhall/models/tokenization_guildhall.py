"""Exports contain a copy of this file, which must therefore import nothing from guildhall."""

from transformers import PreTrainedTokenizerFast


class GuildhallTokenizer(PreTrainedTokenizerFast):  # type: ignore[misc]
    """Uses tokenizer.json unchanged. For some model types, AutoTokenizer would apply other rules."""
