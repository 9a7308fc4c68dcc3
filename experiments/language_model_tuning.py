"""A fast model of six protected members that adapt a language model. See journal/language-model-defaults.md.

It has the product's update rule, noise and norm limits, but computes only sample_count samples of a step. Its
vocabulary has only the tokens of the data, and large products run in bfloat16. So its perplexities, which are
those of the validation split, compare only with each other.
"""

import math
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import torch
import transformers
import typer
from torch import Tensor, nn
from torch.nn import functional

from experiments.task_benchmarks import BENCHMARKS
from guildhall.accounting.manifest import TrainingPolicy
from guildhall.accounting.steps import noise_floor
from guildhall.data.token_parts import split_tokens
from guildhall.learning.update import compute_max_norm, compute_noisy_max_norm, get_learning_rate
from guildhall.system.runtime import configure_allocator

MEMBER_COUNT = 6
MASKED_FRACTION = 0.15
CHUNK_SIZE = 64
REPORT_COUNT = 4
HELD_OUT_COUNT = 170
EVALUATED_COUNT = 512


class Adapter(nn.Module):
    def __init__(self, base: nn.Linear, rank: int, alpha: float) -> None:
        super().__init__()
        self.base, self.factor = base, alpha / rank
        self.down = nn.Parameter((2 * torch.rand(rank, base.in_features) - 1) / math.sqrt(base.in_features))
        self.up = nn.Parameter(torch.zeros(base.out_features, rank))

    def forward(self, inputs: Tensor) -> Tensor:
        outputs: Tensor = self.base(inputs)
        return outputs + functional.linear(functional.linear(inputs, self.down), self.factor * self.up)


class Model:
    """A row of samples has the token -1 as padding."""

    def __init__(self, data_directory: Path, benchmark_name: str) -> None:
        self.benchmark, self.is_masked = BENCHMARKS[benchmark_name], benchmark_name == "masked"
        self.tokenizer = transformers.AutoTokenizer.from_pretrained(self.benchmark.model_name)
        model_class = (
            transformers.AutoModelForMaskedLM if self.is_masked else transformers.AutoModelForCausalLM
        )
        self.module: Any = (
            model_class.from_pretrained(
                self.benchmark.model_name, dtype=torch.float32, attn_implementation="eager"
            )
            .eval()
            .requires_grad_(False)
        )
        self.training, self.validation = (
            self._read_samples(data_directory, x) for x in ("train", "validation")
        )
        self.vocabulary = (
            torch.cat([self.training, self.validation]).clamp(min=0).ravel().bincount().nonzero()[:, 0]
        )
        output_layer = self.module.get_output_embeddings()
        # The common parts of Pythia's rows and states would use up the precision of bfloat16.
        self.embeddings = output_layer.weight[self.vocabulary] - output_layer.weight[self.vocabulary].mean(0)
        self.biases = output_layer.bias[self.vocabulary] if self.is_masked else 0

    def add_adapters(self, layer_count: int, names: list[str], rank: int, alpha: float) -> list[Tensor]:
        """Empty names select all linear layers."""
        backbone = self.module.base_model
        for layer in (backbone.transformer.layer if self.is_masked else backbone.layers)[-layer_count:]:
            for name, linear in list(layer.named_modules()):
                if isinstance(linear, nn.Linear) and (not names or name.rpartition(".")[2] in names):
                    layer.set_submodule(name, Adapter(linear, rank, alpha))
        return [each for each in self.module.parameters() if each.requires_grad]

    def compute_losses(self, samples: Tensor, generator: torch.Generator | None = None) -> Tensor:
        """Return the loss of each target."""
        tokens, lengths = samples.clamp(min=0), (samples >= 0).sum(1, keepdim=True)
        is_read = torch.arange(samples.shape[1]) < lengths - 1
        if self.is_masked:
            is_read[:, 0] = False
            ranks = (
                torch.where(is_read, torch.rand(samples.shape, generator=generator), 2).argsort(1).argsort(1)
            )
            is_read = ranks < (MASKED_FRACTION * is_read.sum(1, keepdim=True)).ceil()
            inputs = torch.where(is_read, self.tokenizer.mask_token_id, tokens)
            with torch.autocast("cpu", torch.bfloat16):
                states = self.module.base_model(inputs, attention_mask=samples >= 0).last_hidden_state[
                    is_read
                ]
            states = self.module.vocab_layer_norm(
                functional.gelu(self.module.vocab_transform(states.float()))
            )
        else:
            states = self.module.base_model(tokens, use_cache=False).last_hidden_state[is_read]
            tokens = tokens.roll(-1, 1)
        mean = states.detach().mean(0)
        logits = ((states - mean).bfloat16() @ self.embeddings.bfloat16().T).float()
        targets = torch.searchsorted(self.vocabulary, tokens[is_read])
        return functional.cross_entropy(
            logits + (self.embeddings @ mean + self.biases), targets, reduction="none"
        )

    def compute_gradient(self, parameters: list[Tensor], samples: Tensor) -> Tensor:
        self.module.zero_grad()
        weight = (1 if self.is_masked else MASKED_FRACTION) / 8 / len(samples)
        for chunk in torch.split(samples, CHUNK_SIZE):
            torch.autograd.backward(weight * self.compute_losses(chunk).sum())
        return torch.cat([each.grad.ravel() for each in parameters if each.grad is not None])

    @torch.no_grad()
    def measure_perplexity(self) -> float:
        generator, chunks = (
            torch.Generator().manual_seed(0),
            torch.split(self.validation[:EVALUATED_COUNT], CHUNK_SIZE),
        )
        return math.exp(torch.cat([self.compute_losses(chunk, generator) for chunk in chunks]).mean())

    def generate_batches(self, size: int) -> Iterator[Tensor]:
        while True:
            yield from torch.split(self.training[torch.randperm(len(self.training))], size)[:-1]

    def _read_samples(self, data_directory: Path, split: str) -> Tensor:
        special_tokens, length = self.tokenizer("")["input_ids"], self.benchmark.sequence_length
        texts = (row["text"] for row in self.benchmark.read_rows(data_directory, split))
        rows = [
            (special_tokens[:1] + part + special_tokens[1:] + [-1] * length)[:length]
            for text in texts
            for part in split_tokens(
                self.tokenizer.encode(text, add_special_tokens=False), length - len(special_tokens)
            )
        ]
        return torch.tensor(rows)[torch.randperm(len(rows), generator=torch.Generator().manual_seed(0))]


def run_adam(model: Model, parameters: list[Tensor], step_count: int) -> Iterator[None]:
    """As in task_peft.py."""
    optimizer = torch.optim.AdamW(parameters, 1e-3)
    schedule = torch.optim.lr_scheduler.LinearLR(optimizer, 1, 0, step_count)
    for samples in model.generate_batches(32):
        model.compute_gradient(parameters, samples)
        optimizer.step()
        schedule.step()
        yield


def run_cooperative(
    model: Model,
    parameters: list[Tensor],
    batch_size: int,
    sample_count: int,
    moment_factor: float,
    has_noise: bool,
) -> Iterator[None]:
    policy, quota = TrainingPolicy(), batch_size // MEMBER_COUNT
    squares = model.compute_gradient(parameters, model.validation[-HELD_OUT_COUNT:]).square()
    moment, size = moment_factor * (squares + squares.mean()), len(squares)
    floor_count = max(noise_floor.MIN_SAMPLE_COUNT, noise_floor.FLOOR_VISIT_COUNT * quota)
    noise_ratio = has_noise * floor_count / batch_size
    moment_rate = policy.second_moment_rate / max(1, noise_ratio)
    decay = 1 - moment_rate * (1 + has_noise * noise_floor.NOISE_LEVEL**2 * (noise_ratio - 1))
    for step, samples in enumerate(model.generate_batches(sample_count)):
        rate = get_learning_rate(policy, step)
        scale = rate / (moment.sqrt() + policy.epsilon)
        update = -scale * model.compute_gradient(parameters, samples)
        max_norm = min(
            compute_max_norm(policy, size, batch_size, quota),
            compute_noisy_max_norm(rate, size, batch_size, quota, floor_count),
        )
        update *= min(1, MEMBER_COUNT * max_norm / update.norm())
        update += noise_floor.NOISE_LEVEL * rate * math.sqrt(noise_ratio) * torch.randn(size)
        moment = decay * moment + moment_rate * (update / scale).square()
        nn.utils.vector_to_parameters(nn.utils.parameters_to_vector(parameters).detach() + update, parameters)
        yield


def print_perplexities(
    data_directory: Path,
    benchmark_name: str,
    step_count: int = 120,
    batch_size: int = 342,
    sample_count: int = 171,
    moment_factor: float = 1 / 32,
    noise: bool = True,
    adam: bool = False,
    layer_count: int = 3,
    target_modules: str = "",
    rank: int = 8,
    alpha: float = 1.0,
    seed: int = 0,
) -> None:
    """benchmark_name is causal or masked. --adam trains centrally instead."""
    configure_allocator()
    torch.set_num_threads(1)
    torch.manual_seed(seed)
    model = Model(data_directory, benchmark_name)
    parameters = model.add_adapters(layer_count, target_modules.replace(",", " ").split(), rank, alpha)
    steps = (
        run_adam(model, parameters, step_count)
        if adam
        else run_cooperative(model, parameters, batch_size, sample_count, moment_factor, noise)
    )
    for step, _ in zip(range(1, step_count + 1), steps, strict=False):
        if step % max(1, step_count // REPORT_COUNT) == 0:
            print(f"{step=} perplexity={model.measure_perplexity():.1f}", flush=True)


if __name__ == "__main__":
    typer.run(print_perplexities)
