"""The quality of the model's tasks on the held-out samples."""

from msgspec import Struct


class TaskQuality(Struct, frozen=True):
    """metric is null if the samples leave it undefined, and for a step of a release before 0.5.0.

    metric_name is accuracy, match_accuracy, micro_f1, entity_f1, pearson or perplexity.
    """

    loss: float
    metric_name: str
    metric: float | None


class QualityPoint(Struct, frozen=True, kw_only=True):
    """A model version, with the Unix time and the accounting month of the step that created it.

    tasks omits a task without held-out samples. A point with another first_model_version has another model.
    Only points with the same first_comparable_version have the same model and held-out samples.
    """

    version: int
    first_model_version: int
    first_comparable_version: int = 0
    timestamp: float
    month: str
    tasks: dict[str, TaskQuality]


class Quality(Struct, frozen=True):
    """points is in version order, and includes the last measurement of each month."""

    points: list[QualityPoint]
