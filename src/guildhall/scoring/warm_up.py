"""Does the one-time work of a worker and of its scorers when they start, so that no step waits for it."""

from guildhall.backends.selection import get_backend
from guildhall.backends.vector_kernels import compile_defined_kernels
from guildhall.data.synthetic import create_validation_set
from guildhall.learning.evaluation import LossEvaluator
from guildhall.learning.label_products import list_head_tensors, needs_visit_pass, select_label_parameters
from guildhall.learning.skill_baseline import evaluate_probe
from guildhall.learning.step_scoring import evaluate_part
from guildhall.learning.traversal import sketch_validation_samples
from guildhall.models.flat import FlatModel
from guildhall.models.tensors import estimate_multiplication_count
from guildhall.scoring.service import MULTIPLICATIONS_PER_JOB

SAMPLE_COUNT = 2
SCORER_SAMPLE_COUNT = 64


def warm_up_model(model: FlatModel) -> None:
    """Call this before forking scorers and accepting connections."""
    compile_defined_kernels()
    backend = get_backend(model)
    backend.prepare_evaluation()
    backend.prepare_trunk()
    if needs_visit_pass(model):
        backend.prepare_visit()
    select_label_parameters(model)
    if model.spec.has_task_heads:
        list_head_tensors(model)
    samples = create_validation_set(model.spec, 0, SAMPLE_COUNT)
    weights = model.initial_weights.copy()
    evaluate_probe(LossEvaluator(model, samples), weights)
    evaluate_part(model, samples, weights)
    sketch_validation_samples(model, weights, samples, step=0)


def warm_up_scorer(model: FlatModel) -> None:
    """Cause the page faults of a forked process's first probe, which make it five times as slow.

    Beside the passes of a larger model they are negligible.
    """
    multiplication_count = estimate_multiplication_count(model.module, model.spec)
    if SCORER_SAMPLE_COUNT * multiplication_count <= MULTIPLICATIONS_PER_JOB:
        samples = create_validation_set(model.spec, 0, SCORER_SAMPLE_COUNT)
        evaluate_probe(LossEvaluator(model, samples), model.initial_weights)
