"""Converts a task of Label Studio's JSON export to a row."""

from typing import Any

from guildhall.data.rows import Values, find_columns
from guildhall.errors import InvalidInputError
from guildhall.formats.indexes import RowSchema


def convert_task(task: dict[str, Any], schema: RowSchema) -> Values | str | None:
    """Return None if task is another kind of object. Predictions and drafts are never used."""
    annotations = task.get("annotations", task.get("completions"))
    if not isinstance(task.get("data"), tuple) or not isinstance(annotations, list):
        return None
    try:
        columns = find_columns(tuple(key for key, _ in task["data"]), schema)
        # A label among the imported data is not the annotator's.
        values = {
            name: task["data"][index][1] for name, index in columns if name in ("text", "text_pair", "task")
        }
        submitted = [each for each in map(dict, annotations) if not each.get("was_cancelled")]
        results = [
            _convert_results(each["result"])
            for each in [each for each in submitted if each.get("ground_truth")] or submitted
        ]
    except InvalidInputError as error:
        return f"as a task of Label Studio, {error}"
    except (TypeError, ValueError, LookupError):
        return "is a task of Label Studio whose annotations are malformed"
    if any(each != results[0] for each in results):
        return f"has {len(results)} annotations that disagree; mark one as ground truth, or delete the others"
    return values | (results[0] if results else {"lacks_annotation": True})


def _convert_results(results: list[Any]) -> Values:
    spans, labels, scores = [], [], []
    for result in map(dict, results):
        value = dict(result.get("value", ()))
        if (kind := result["type"]) == "labels":
            spans.append({key: value.get(key) for key in ("start", "end", "text", "labels")})
        elif kind == "choices":
            labels += value["choices"]
        elif kind == "taxonomy":
            labels += [path[-1] for path in value["taxonomy"]]
        elif kind in ("rating", "number"):
            scores.append(value[kind])
        elif kind not in ("relation", "textarea"):
            raise InvalidInputError(
                "has a result that is not of the type labels, choices, taxonomy, rating or number"
            )
    # A project has one kind of annotation, or spans beside another. Without any, the list is empty.
    values: Values = {"entities" if labels else "label": sorted(spans, key=str)} if spans else {}
    if scores:
        values["score"] = scores[0] if len(scores) == 1 else scores
    return values | {"label": sorted(labels)} if labels or not values else values
