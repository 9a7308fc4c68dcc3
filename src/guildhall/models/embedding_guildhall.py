"""Modules of sentence-transformers that give a long text the mean direction of its samples.

Exports contain a copy of this file, which may therefore import only splitting_guildhall from guildhall.
"""

from typing import Any

import torch
from sentence_transformers.models import Module, Transformer

from guildhall.models.splitting_guildhall import TextSplitter


class SplittingTransformer(Transformer):  # type: ignore[misc]
    """Outputs one row for each sample."""

    def preprocess(self, inputs: list[str], prompt: str | None = None, **_options: Any) -> dict[str, Any]:
        splitter = TextSplitter(self.tokenizer, self.auto_model.config)
        sample_lists = [splitter.split_text((prompt or "") + text) for text in inputs]
        features = splitter.create_inputs([sample for samples in sample_lists for sample in samples])
        return {**features, "sample_counts": torch.tensor(list(map(len, sample_lists)))}

    def tokenize(self, texts: list[str], **_options: Any) -> dict[str, Any]:
        """Versions of sentence-transformers before 5.4 call this instead of preprocess."""
        return self.preprocess(texts)


class SampleAverage(Module):  # type: ignore[misc]
    """Outputs one row for each text."""

    def forward(self, features: dict[str, Any], **_options: Any) -> dict[str, Any]:
        groups = features["sentence_embedding"].split(features["sample_counts"].tolist())
        sums = torch.stack([group.sum(0) for group in groups])
        features["sentence_embedding"] = torch.nn.functional.normalize(sums)
        return features

    def save(self, output_path: str, *_arguments: Any, **_options: Any) -> None:
        self.save_config(output_path)
