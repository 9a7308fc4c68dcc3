"""Exports of small random Hugging Face models with each family of tokenizer."""

import random

import numpy as np
import torch
from msgspec.structs import replace

from guildhall.accounting.records import compute_sha256
from guildhall.formats.weights import encode_weights
from guildhall.models.export import write_model_export
from guildhall.models.factory import build_model
from guildhall.models.options import complete_options
from tests.support.models import create_initial_export
from tests.support.pretrained import write_random_encoder

WORDS = ["anna", "berta", "nurse", "ward", "called", "(carl)", "dora,", "ward:anna", "it's", "3.5"]
RARE_WORDS = ["\N{PILL}", "病院です", "서울에", "e\u0301te\u0301", "\n", "  ", "x" * 70, "[SEP]", "</s>"]


def create_text(seed, word_count):
    return " ".join(random.Random(seed).choices(WORDS * 3 + RARE_WORDS, k=word_count)) + " anna"


def create_tokenizer(family):
    """Each has at most 400 tokens, and the padding token has index 1."""
    import tokenizers

    if family == "wordpiece":
        import transformers

        names = ["[MASK]", "[PAD]", "[UNK]", "[CLS]", "[SEP]", "anna", "nurse", "##ed", "##a", "##x"]
        names += [*"abcdex(),.:'35", "bert", "ward", "call", "dor", "carl", "病"]
        return transformers.BertTokenizer({name: i for i, name in enumerate(names)}).backend_tokenizer
    special_names = ["<s>", "<pad>", "</s>", "<unk>", "<mask>"]
    if family == "bpe":
        trained = tokenizers.ByteLevelBPETokenizer()
        trained.train_from_iterator(
            [" ".join(WORDS)] * 2, 400, special_tokens=special_names, show_progress=False
        )
        tokenizer = tokenizers.Tokenizer.from_str(trained.to_str())
    else:
        pieces = [*special_names, *"▁abcdelnorstuwx(),.:'35病", "▁anna", "▁ward", "a,", "▁(", "call"]
        tokenizer = tokenizers.Tokenizer(tokenizers.models.Unigram([(each, -1.0) for each in pieces], 3))
        tokenizer.pre_tokenizer = tokenizers.pre_tokenizers.Metaspace()
        tokenizer.add_special_tokens(special_names)
    tokenizer.post_processor = tokenizers.processors.RobertaProcessing(("</s>", 2), ("<s>", 0))
    return tokenizer


def write_base_model(directory, family, model_type, class_name, tasks, **settings):
    torch.manual_seed(0)
    settings = {"vocab_size": 400, "num_hidden_layers": 1, "initializer_range": 0.2} | settings
    spec = write_random_encoder(directory, model_type, class_name, **settings)
    create_tokenizer(family).save(str(directory / "tokenizer.json"))
    return complete_options(replace(spec, tasks=tuple(tasks), options={}))


def export_model(directory, spec):
    """The initial adapters would have no effect."""
    model = build_model(spec)
    shapes = model.parameter_shapes.items()
    deviations = np.concatenate(
        [
            np.full(np.prod(shape), (2 if "trunk" in name else 0.4) * shape[-1] ** -0.5)
            for name, shape in shapes
        ]
    )
    vector = model.initial_weights + np.random.default_rng(0).normal(0, deviations)
    weights = encode_weights(vector.astype(np.float32), model.parameter_shapes)
    metadata = replace(create_initial_export(spec)[0], weights_sha256=compute_sha256(weights))
    write_model_export(directory, metadata, weights)
    return directory
