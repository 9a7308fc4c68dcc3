"""A protected node's probes, and their results in one ShareRequest."""

import contextlib
import functools
import math
from collections.abc import Mapping

import numpy as np

from guildhall.accounting.profiles import (
    PROJECTION_SUFFIX,
    get_probe_name,
    get_probe_skill,
    list_projected_rules,
)
from guildhall.agent.probe_checks import ReceivedProbe
from guildhall.codecs.probe_gradients import choose_level_size, compute_product_error, decode_gradient
from guildhall.data.batch import decode_batch
from guildhall.errors import InvalidInputError
from guildhall.formats.weights import Vector
from guildhall.learning.projection import DirectionBuilder, HeldOutBaseline, Projection, split_probe
from guildhall.learning.skill_baseline import (
    MIN_NORM,
    ProbeEvaluator,
    ProbeResult,
    SkillBaseline,
    create_probe_evaluator,
)
from guildhall.learning.vectors import compute_norm
from guildhall.models.flat import FlatModel
from guildhall.wire.agent_messages import ShareRequest

# Allows for the float32 errors of the parts in which a host evaluates a gradient, relative to its norm.
MAX_EVALUATION_ERROR = 2.0**-16


class ProbeEvaluators:
    """Each is created on first use, so samples that do not suit the model fail only the rules about them."""

    def __init__(self, model: FlatModel, encoded_samples: bytes) -> None:
        self._model = model
        self._encoded_samples = encoded_samples

    @functools.cached_property
    def whole(self) -> ProbeEvaluator:
        return create_probe_evaluator(self._model, decode_batch(self._encoded_samples))

    @functools.cached_property
    def projection(self) -> ProbeEvaluator:
        return create_probe_evaluator(self._model, split_probe(self.whole.batch).projection)

    @functools.cached_property
    def held_out(self) -> ProbeEvaluator:
        return create_probe_evaluator(self._model, split_probe(self.whole.batch).held_out)


class RequestProbes:
    """evaluators is by digest. Methods take a result of get_probe_name, and raise InvalidInputError."""

    def __init__(
        self,
        request: ShareRequest,
        weights: Vector,
        evaluators: Mapping[str, ProbeEvaluators],
        has_same_backend: bool,
    ) -> None:
        self._request = request
        self._weights = weights
        self._evaluators = evaluators
        self._has_same_backend = has_same_backend
        self._results: dict[str, tuple[ProbeEvaluator, ProbeResult]] = {}

    def get_baseline(self, name: str) -> SkillBaseline:
        evaluator, result = self._get_result(name)
        return SkillBaseline(evaluator, self._weights, result)

    def create_held_out(self, name: str) -> HeldOutBaseline:
        _, result = self._get_result(name)
        return HeldOutBaseline(self._get_evaluators(name).held_out, self._weights, result.head)

    def create_projection(self, model: FlatModel, scale: Vector) -> Projection | None:
        """Omits a probe that cannot be evaluated, whose rule then withholds the update."""
        if not (rules := list_projected_rules(self._request.profile.rules)):
            return None
        builder, directions = DirectionBuilder(model, self._weights, scale), []
        for rule in rules:
            with contextlib.suppress(InvalidInputError):
                evaluator, result = self._get_result(get_probe_name(rule))
                directions.append(builder.create_direction(result.gradient, evaluator.batch.has_own_labels))
        return Projection(directions)

    def list_used_probes(self, update: Vector) -> list[ReceivedProbe]:
        step = self._request.visit.identity.step
        return [
            ReceivedProbe(step, name, evaluator, self._weights, result, update)
            for name, (evaluator, result) in self._results.items()
        ]

    def _get_evaluators(self, name: str) -> ProbeEvaluators:
        return self._evaluators[self._request.profile.probes[get_probe_skill(name)]]

    def _get_result(self, name: str) -> tuple[ProbeEvaluator, ProbeResult]:
        if name in self._results:
            return self._results[name]
        if (probe := self._request.probes.get(name)) is None:
            raise InvalidInputError(f"the service could not evaluate skill={name!r}")
        result = ProbeResult(
            np.frombuffer(probe.sample_losses, np.float64),
            decode_gradient(probe.gradient, len(self._weights)),
            probe.gradient_norm,
            probe.gradient_error,
            # The worker's float32 error says nothing about another backend's.
            probe.logit_error if self._has_same_backend else math.inf,
            np.frombuffer(probe.head, np.float64),
        )
        evaluators, is_projected = self._get_evaluators(name), name.endswith(PROJECTION_SUFFIX)
        if is_projected:
            _require_precise_gradient(name, result)
        self._results[name] = evaluators.projection if is_projected else evaluators.whole, result
        return self._results[name]


def _require_precise_gradient(name: str, result: ProbeResult) -> None:
    """The probe checks accept errors up to gradient_error, so a large one would permit any direction."""
    norm = compute_norm(result.gradient)
    level_size = choose_level_size(result.gradient, norm, is_precise=True)
    max_error = 2 * compute_product_error(level_size, norm) + MAX_EVALUATION_ERROR * norm + MIN_NORM
    if not result.gradient_error <= max_error:
        raise InvalidInputError(
            f"{name=} has gradient_error={result.gradient_error:.3g}; expected at most {max_error:.3g}"
        )
