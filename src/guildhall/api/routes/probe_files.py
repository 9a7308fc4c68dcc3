"""Parses a probe's file for the dashboard, with the reader of `guildhall skill register`. Stores nothing."""

import asyncio
import tempfile
from pathlib import Path

from guildhall import schemas
from guildhall.accounting.manifest import ModelSpec
from guildhall.api.context import RequestContext
from guildhall.api.operations import OperationGroup
from guildhall.api.routes.datasets import require_tokenizer
from guildhall.data.annotations import FILE_PREFIXES, REJECTING_ANSWERS
from guildhall.data.probes import MAX_PROBE_SAMPLES, get_probe_schema, read_probe
from guildhall.data.rows import BASIC_SCHEMA, COLUMN_NAMES, QUALIFIER_NAMES
from guildhall.data.spans import IGNORED_SPAN_KEYS, SPAN_KEYS
from guildhall.errors import InvalidInputError
from guildhall.schemas.probe_files import ProbeExamples, ProbeFile, ProbeFormat

group = OperationGroup("probe files")

# A list in a cell is parsed in one call that holds the interpreter lock, so its length bounds the delay of
# other requests. Only a table's cell can span lines, and no accepted file is a table.
MAX_LINE_LENGTH = 1 << 15
# Such lists take up to 2.4 CPU seconds per MiB.
MAX_FILE_BODY_BYTES = 2 << 20


@group.add_operation("GET", "/v1/probe-format", ("operator", "member"))
async def get_probe_format(context: RequestContext, has_own_labels: bool = False) -> ProbeFormat:
    """Return the columns that a probe's file can have for the current model, and its limits."""
    await require_tokenizer(context)
    return describe_probe_format(context.view.control.manifest.model, has_own_labels)


def describe_probe_format(spec: ModelSpec, has_own_labels: bool) -> ProbeFormat:
    schema = get_probe_schema(spec, has_own_labels)
    is_readable = {
        "jsonl": True,
        "conll": "conll" in schema.formats,
        "txt": spec.has_text_task and not has_own_labels,
    }
    languages = [task.languages or () for task in spec.tasks if task.kind == "pair-embedding"]
    return ProbeFormat(
        formats=[name for name in is_readable if is_readable[name]],
        column_names=[*COLUMN_NAMES, *schema.column_names, *QUALIFIER_NAMES],
        text_names=[*schema.text_names, ("text",)],
        values_by_name={} if "answer" in schema.column_names else {"answer": ("accept",)},
        rejecting_answers=REJECTING_ANSWERS,
        span_keys=(*SPAN_KEYS, "choices"),
        ignored_span_keys=IGNORED_SPAN_KEYS,
        languages=sorted({tag for tags in languages for tag in tags}) if all(languages) else [],
        file_prefixes=FILE_PREFIXES,
        folds_separators=schema != BASIC_SCHEMA,
        max_line_length=MAX_LINE_LENGTH,
        # The rest is for the other fields of the body.
        max_content_bytes=MAX_FILE_BODY_BYTES - 1024,
        max_example_count=MAX_PROBE_SAMPLES,
        recommended_example_count=schemas.RECOMMENDED_PROBE_SAMPLES,
    )


@group.add_operation("POST", "/v1/probe-examples", ("operator", "member"), max_body_bytes=MAX_FILE_BODY_BYTES)
async def parse_probe(context: RequestContext, body: ProbeFile) -> ProbeExamples:
    """Return the distinct examples of a file. An error names the line, but never quotes it."""
    await require_tokenizer(context)
    return await asyncio.to_thread(read_probe_file, context.view.control.manifest.model, body)


def read_probe_file(spec: ModelSpec, file: ProbeFile) -> ProbeExamples:
    for line_number, line in enumerate(file.content.split("\n"), 1):
        if len(line) > MAX_LINE_LENGTH:
            raise InvalidInputError(f"line {line_number}: has more than {MAX_LINE_LENGTH} characters")
        if file.format == "txt" and "\t" in line:
            raise InvalidInputError(f"line {line_number}: has a tab; send the rows of a table as jsonl")
    with tempfile.TemporaryDirectory(prefix="guildhall-probe-") as directory:
        (path := Path(directory, f"probe.{file.format}")).write_bytes(file.content.encode())
        try:
            return ProbeExamples(*read_probe(path, spec, has_own_labels=file.has_own_labels))
        except InvalidInputError as error:
            raise InvalidInputError(str(error).replace(f"{path}: ", "")) from None
