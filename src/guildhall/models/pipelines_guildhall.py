"""Pipelines of transformers that predict what `guildhall model predict` does, for a text of any length.

Exports contain a copy of this file, which may therefore import only splitting_guildhall from guildhall.
"""

import functools
from typing import Any

import torch
from torch import Tensor
from transformers import FillMaskPipeline, Pipeline, TextClassificationPipeline

from guildhall.models.splitting_guildhall import TextSplitter


class SplittingPipeline(Pipeline):  # type: ignore[misc]
    _load_tokenizer = True
    _load_processor = _load_image_processor = _load_feature_extractor = _load_video_processor = False

    @functools.cached_property
    def splitter(self) -> TextSplitter:
        return TextSplitter(self.tokenizer, self.model.config)

    def get_iterator(self, inputs: Any, num_workers: int, batch_size: int, *parameters: Any) -> Any:
        """A batch holds the samples of one text."""
        return super().get_iterator(inputs, num_workers, 1, *parameters)

    def compute_logits(self, samples: list[list[int]], batch_size: int = 8) -> list[Tensor]:
        """Return the logits of each sample."""
        logits: list[Tensor] = []
        for start in range(0, len(samples), batch_size):
            inputs = self.splitter.create_inputs(samples[start : start + batch_size])
            outputs = self.model(**{name: tensor.to(self.device) for name, tensor in inputs.items()})
            logits.extend(outputs.logits.float().cpu())
        return logits


class EntityPipeline(SplittingPipeline):
    """Returns entities in the format of the stock pipeline with aggregation_strategy="first"."""

    def _sanitize_parameters(self, aggregation_strategy: str = "first", **others: Any) -> tuple[Any, ...]:
        if aggregation_strategy != "first":
            raise ValueError(f"{aggregation_strategy=} must be 'first': only a word's first token is trained")
        if names := sorted(
            others.keys() & {"stride", "is_split_into_words", "offset_mapping", "ignore_labels"}
        ):
            raise ValueError(f"the parameters {names} are not supported: pass a whole text of any length")
        return {}, {}, {}

    def preprocess(self, text: str) -> dict[str, Any]:
        return {"text": text}

    def _forward(self, inputs: dict[str, Any]) -> dict[str, Any]:
        windows = list(self.splitter.split_windows(inputs["text"]))
        logits = self.compute_logits([tokens for tokens, _ in windows])
        words = [
            (start, end, int(rows[position].argmax()), float(rows[position].softmax(0).max()))
            for rows, (_, ranges) in zip(logits, windows, strict=True)
            for position, start, end in ranges
        ]
        return {**inputs, "words": words}

    def postprocess(self, outputs: dict[str, Any]) -> list[dict[str, Any]]:
        """As in CoNLL's evaluation, an inner tag can start an entity."""
        groups: list[tuple[str, list[tuple[int, int, float]]]] = []
        previous_label = ""
        for start, end, tag_index, score in outputs["words"]:
            prefix, _, label = self.model.config.id2label[tag_index].partition("-")
            if prefix == "I" and label == previous_label:
                groups[-1][1].append((start, end, score))
            elif label:
                groups.append((label, [(start, end, score)]))
            previous_label = label
        return [
            {
                "entity_group": label,
                "score": sum(score for _, _, score in words) / len(words),
                "word": outputs["text"][words[0][0] : words[-1][1]],
                "start": words[0][0],
                "end": words[-1][1],
            }
            for label, words in groups
        ]


class ClassificationPipeline(SplittingPipeline, TextClassificationPipeline):  # type: ignore[misc]
    """A long text gets the mean probabilities of its samples."""

    def preprocess(self, inputs: str | dict[str, str], **_tokenizer_arguments: Any) -> dict[str, Any]:
        texts = inputs if isinstance(inputs, dict) else {"text": inputs}
        text, text_pair = texts["text"].strip(), (texts.get("text_pair") or "").strip()
        if not text:
            raise ValueError("text is empty")
        if self.model.reads_pairs != bool(text_pair):
            raise ValueError(f"the task {'requires' if self.model.reads_pairs else 'takes no'} text_pair")
        if not text_pair:
            passages = self.splitter.split_passages(text)
            return {"samples": [each for _, part in passages for each in self.splitter.split_text(part)]}
        tokens = self.tokenizer(text, text_pair, verbose=False)["input_ids"]
        if len(tokens) > (sequence_length := self.model.config.sequence_length):
            raise ValueError(f"the pair has {len(tokens)} tokens, but {sequence_length=}")
        return {"samples": [tokens]}

    def _forward(self, inputs: dict[str, Any]) -> dict[str, Tensor]:
        logits = torch.stack(self.compute_logits(inputs["samples"])).double()
        if len(logits) == 1:
            return {"logits": logits}
        if self.model.config.problem_type == "multi_label_classification":
            return {"logits": logits.sigmoid().mean(0, keepdim=True).logit()}
        return {"logits": logits.softmax(1).mean(0, keepdim=True).log()}


class MaskPipeline(SplittingPipeline, FillMaskPipeline):  # type: ignore[misc]
    """Each mask is predicted from the sample that contains it."""

    def preprocess(self, text: str, **_tokenizer_arguments: Any) -> dict[str, Any]:
        inputs = self.tokenizer(text.strip(), return_tensors="pt", verbose=False)
        self.ensure_exactly_one_mask_token(inputs)
        return {"input_ids": inputs["input_ids"], "samples": self.splitter.split_text(text)}

    def _forward(self, inputs: dict[str, Any]) -> dict[str, Tensor]:
        mask_token, tokens = self.tokenizer.mask_token_id, inputs["input_ids"].cpu()
        samples = [each for each in inputs["samples"] if mask_token in each]
        mask_logits = torch.cat(
            [
                rows[: len(sample)][torch.tensor(sample) == mask_token]
                for rows, sample in zip(self.compute_logits(samples), samples, strict=True)
            ]
        )
        logits = mask_logits.new_zeros((*tokens.shape, mask_logits.shape[1]))
        logits[tokens == mask_token] = mask_logits
        return {"input_ids": tokens, "logits": logits}
