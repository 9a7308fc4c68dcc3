"""The trunk of a model whose ModelSpec.has_task_heads."""

import math
from collections.abc import Callable

import torch
from torch import Tensor, nn
from torch.nn import functional

from guildhall.accounting.manifest import ModelSpec
from guildhall.data.kinds import list_kinds
from guildhall.data.kinds.base import TaskKind

# The first factor on the cosine of two embeddings.
EMBEDDING_SCALE = 20.0


class EmbeddingHead(nn.Module):
    """The dot product of two outputs is a logit. The gains let the label test see overconfidence."""

    def __init__(self, width: int) -> None:
        super().__init__()
        self.gains = nn.Parameter(torch.full([width], math.sqrt(EMBEDDING_SCALE)))

    def forward(self, vectors: Tensor) -> Tensor:
        # All outputs have one norm, so their cosines rank them as their dot products do.
        vectors = vectors * self.gains
        squares = vectors.square().sum(1, keepdim=True).add(1e-24)
        return vectors * (self.gains.square().mean() / squares).sqrt()


class TiedTokenHead(nn.Module):
    """For an encoder without a pretrained head. The output layer is the frozen embedding table."""

    def __init__(self, width: int, embeddings: Tensor) -> None:
        super().__init__()
        self.layers = nn.Sequential(nn.LayerNorm(width), nn.Linear(width, embeddings.shape[1]))
        self.embeddings = embeddings

    def forward(self, vectors: Tensor) -> Tensor:
        return functional.linear(self.layers(vectors) / math.sqrt(self.embeddings.shape[1]), self.embeddings)


def _remove_first_norm(classifier: nn.Module) -> nn.Module:
    """The size of a pair's differences is what says how similar its texts are."""
    name, layer = next(each for each in classifier.named_modules() if not list(each[1].children()))
    if isinstance(layer, nn.LayerNorm):
        classifier.set_submodule(name, nn.Identity())
    return classifier


class TaskHeads(nn.Module):
    """One head for each task. A head maps each row of its input to a row of outputs."""

    def __init__(
        self,
        spec: ModelSpec,
        width: int,
        create_classifier: Callable[[int], nn.Module],
        create_vocabulary_head: Callable[[], nn.Module],
    ) -> None:
        """create_classifier receives its number of outputs, and must end with a linear layer."""
        super().__init__()
        self._kinds = list_kinds(spec)

        def create_head(kind: TaskKind) -> nn.Module:
            output_count = kind.count_outputs() or width
            match kind.head_type:
                case "pooled":
                    return create_classifier(output_count)
                case "pair":
                    return _remove_first_norm(create_classifier(output_count))
                case "token":
                    return nn.Linear(width, output_count)
                case "embedding":
                    return EmbeddingHead(width)
                case "vocabulary":
                    return create_vocabulary_head()

        self.heads = nn.ModuleList(map(create_head, self._kinds))
        self.initialize_biases()

    @torch.no_grad()
    def initialize_biases(self) -> None:
        for kind, head in zip(self._kinds, self.heads, strict=True):
            if biases := kind.list_initial_biases():
                *_, output_layer = (layer for layer in head.modules() if isinstance(layer, nn.Linear))
                output_layer.bias.copy_(torch.tensor(biases))

    def forward(self, vectors: Tensor, task_index: int | None = None) -> Tensor:
        """Without task_index, concatenate the outputs of all heads. Only the checks of a model do that."""
        if task_index is None:
            return torch.cat([head(vectors) for head in self.heads], dim=1)
        outputs: Tensor = self.heads[task_index](vectors)
        return outputs
