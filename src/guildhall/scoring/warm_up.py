"""Does a worker's one-time work before it forks scorers and accepts connections, so no step waits for it."""

from guildhall.backends.selection import get_backend
from guildhall.data.synthetic import create_validation_set
from guildhall.learning.evaluation import LossEvaluator
from guildhall.learning.skill_baseline import evaluate_probe
from guildhall.learning.step_scoring import evaluate_part
from guildhall.learning.traversal import sketch_validation_samples
from guildhall.models.flat import FlatModel

SAMPLE_COUNT = 2


def warm_up_model(model: FlatModel) -> None:
    backend = get_backend(model)
    backend.prepare_evaluation()
    backend.prepare_trunk()
    samples = create_validation_set(model.spec, 0, SAMPLE_COUNT)
    weights = model.initial_weights.copy()
    evaluate_probe(LossEvaluator(model, samples), weights)
    evaluate_part(model, samples, weights)
    sketch_validation_samples(model, weights, samples, step=0)
