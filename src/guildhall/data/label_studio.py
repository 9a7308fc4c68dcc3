"""Converts a task of Label Studio's JSON export to a row. Anything unknown in an annotation is an error."""

from typing import Any

from guildhall.data.cells import has_content
from guildhall.data.rows import SECOND_TEXT_NAMES, Values, find_columns
from guildhall.errors import InvalidInputError
from guildhall.formats.indexes import RowSchema

# Another key with a value could withdraw the annotation.
_ANNOTATION_KEYS = frozenset(
    (
        *("result", "ground_truth", "was_cancelled", "skipped", "last_action", "reviews"),
        *("id", "unique_id", "import_id", "task", "project", "result_count", "lead_time", "honeypot"),
        *("completed_by", "updated_by", "last_created_by", "created_username", "bulk_created"),
        *("created_at", "updated_at", "draft_created_at", "created_ago"),
        *("prediction", "parent_prediction", "parent_annotation", "history"),
        *("comments", "comment_count", "unresolved_comment_count", "comment_authors"),
        "last_comment_updated_at",
    )
)
_RESULT_KEYS = frozenset(
    (
        *("type", "value", "id", "from_name", "to_name"),
        *("origin", "score", "meta", "readonly", "hidden", "parentID", "source"),
    )
)
_ACCEPTING_ACTIONS = ("accepted", "fixed_and_accepted")
_SUBMITTING_ACTIONS = ("submitted", "updated", "imported", "prediction", "propagated_annotation")
# These describe other results, so they are no annotation by themselves.
_COMMENT_TYPES = ("relation", "textarea")
_ROW_TYPES = ("choices", "taxonomy", "rating", "number")
# A label among the imported data is not the annotator's.
_DATA_NAMES = frozenset(("text", "task", *SECOND_TEXT_NAMES))


def convert_task(task: dict[str, Any], schema: RowSchema) -> Values | str | None:
    """Return None if task is another kind of object. Predictions and drafts are never used."""
    annotations = task.get("annotations", task.get("completions"))
    if not isinstance(data := task.get("data"), tuple) or not isinstance(annotations, list):
        return None
    try:
        columns = dict(find_columns(tuple(key for key, _ in data), schema))
        text_indexes = columns["text"], columns.get("text_pair")
        values = {
            name: data[index][1]
            for name, index in columns.items()
            if name in _DATA_NAMES or index in text_indexes
        }
        unread_names = {key for index, (key, _) in enumerate(data) if index not in text_indexes}
        submitted = list(filter(_is_submitted, map(dict, annotations)))
        results = [
            _convert_results(each["result"], unread_names)
            for each in [each for each in submitted if each.get("ground_truth")] or submitted
        ]
    except InvalidInputError as error:
        return f"as a task of Label Studio, {error}"
    except (TypeError, ValueError, LookupError):
        return "is a task of Label Studio whose annotations are malformed"
    if any(each != results[0] for each in results):
        return f"has {len(results)} annotations that disagree; mark one as ground truth, or delete the others"
    if not results:
        return {"text": "", "lacks_annotation": True}
    return values | results[0] | {"answer": "accept", "annotation_id": True}


def _is_submitted(annotation: dict[str, Any]) -> bool:
    action = annotation.get("last_action")
    if annotation.get("was_cancelled") or annotation.get("skipped") or action in ("rejected", "skipped"):
        return False
    _require_known_keys(annotation, _ANNOTATION_KEYS)
    if action in _ACCEPTING_ACTIONS:
        return True
    if action and action not in (*_SUBMITTING_ACTIONS, "deleted_review"):
        raise InvalidInputError("has an annotation with an unknown last_action, which may withdraw it")
    return all(dict(review).get("accepted") is True for review in annotation.get("reviews") or ())


def _require_known_keys(fields: dict[str, Any], keys: frozenset[str]) -> None:
    if keys.issuperset(fields):
        return
    if any(fields[key] not in (False, "0") and has_content(fields[key]) for key in fields.keys() - keys):
        raise InvalidInputError(
            "has an annotation with an unknown key, which may withdraw or qualify it; export the accepted "
            "annotations as JSON-MIN"
        )


def _convert_results(items: list[Any], unread_names: set[str]) -> Values:
    results = [each for each in map(dict, items) if each["type"] not in _COMMENT_TYPES]
    if items and not results:
        raise InvalidInputError(
            "has only results of the type textarea or relation, which no task reads; export the project as "
            "CSV, and name its columns as the task expects"
        )
    span_ids = {each.get("id") for each in results if each["type"] == "labels"} - {None}
    labels: list[str] = []
    spans, scores, row_controls = [], [], set()
    for result in results:
        kind, value = result["type"], dict(result.get("value", ()))
        if kind == "labels":
            spans.append(value)
        elif kind not in _ROW_TYPES:
            raise InvalidInputError(
                "has a result that is not of the type labels, choices, taxonomy, rating or number"
            )
        elif value.keys() - {kind} or result.get("id") in span_ids:
            raise InvalidInputError(
                "has a choice, rating or number for a part of its text (perRegion), which no task reads; "
                "remove those results"
            )
        elif kind in ("rating", "number"):
            scores.append(value[kind])
        else:
            labels += value[kind] if kind == "choices" else [path[-1] for path in value[kind]]
            row_controls.add(result.get("from_name"))
        _require_known_keys(result, _RESULT_KEYS)
    objects = {each.get("to_name") for each in results}
    if len(objects) > 1 or objects & unread_names:
        raise InvalidInputError("has a result whose to_name is not its text; export one object's results")
    if len(row_controls) > 1:
        raise InvalidInputError("has the choices of several controls; export one control's results")
    # A project has one kind of annotation, or spans beside another. Without any, the list is empty.
    spans.sort(key=lambda span: [str(span.get(key)) for key in ("start", "end", "labels")])
    values: Values = {"entities" if labels else "label": spans} if spans else {}
    if scores:
        values["score"] = scores[0] if len(scores) == 1 else scores
    if labels or not values:
        values["label"] = sorted(labels)
    return values | {"control_names": frozenset(str(each.get("from_name")) for each in results)}
