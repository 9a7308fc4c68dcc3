"""Converts tags of tokens, and spans as annotation tools export them, to spans in code points."""

import bisect
import re
from collections.abc import Callable, Sequence
from typing import Any, NamedTuple

from guildhall.data.cells import convert_to_mapping, convert_to_string, has_content
from guildhall.data.documents import RejectedRowError, Span
from guildhall.data.words import is_mark, is_within_word
from guildhall.errors import InvalidInputError

SPAN_COLUMN_NAMES = ("spans", "entities", "label", "labels")
SPAN_KEYS = ("start", "end", "start_offset", "end_offset", "label", "labels", "type", "text", "answer")
# These say who or what made a span. Any other key, such as "negated", could change its meaning.
IGNORED_SPAN_KEYS = (
    *("id", "token_start", "token_end", "source", "score", "confidence", "pattern", "priority", "rank"),
    *("input_hash", "_input_hash", "_task_hash", "kb_id", "user", "user_id", "annotator", "comment", "note"),
    *("created_at", "updated_at"),
)

_KNOWN_SPAN_KEYS = frozenset((*SPAN_KEYS, *IGNORED_SPAN_KEYS))
_TAG_PATTERN = re.compile(r"([BIESLUM])(?:[-_](.+))?")
_OFFSET_PATTERN = re.compile(r"-?\d{1,12}")
_ASTRAL_PATTERN = re.compile(r"[\U00010000-\U0010ffff]")
_CRLF_PATTERN = re.compile(r"\r\n")


class ExportedSpan(NamedTuple):
    start: int
    end: int
    type_index: int
    # The entity as the export quotes it, if it does.
    quote: str | None


def is_span_list(value: object) -> bool:
    return isinstance(value, list) and bool(value) and isinstance(value[0], list | tuple | dict)


def convert_tags(
    tokens: Sequence[str], tags: Sequence[str], find_type: Callable[[str], int]
) -> tuple[str, list[Span]]:
    """Join tokens by spaces. tags may have the scheme IOB1, IOB2, IOE, BIOES, BILOU or IO."""
    if len(tokens) != len(tags):
        raise InvalidInputError(f"has {len(tokens)} tokens but {len(tags)} tags")
    spans: list[Span] = []
    start, is_open = 0, False
    for token, tag in zip(tokens, map(str.strip, tags), strict=True):
        end = start + len(token)
        if tag in ("O", "o"):
            is_open = False
        elif not tag or tag.removeprefix("-").isdecimal():
            raise InvalidInputError(
                "has a tag that is blank or a number; write the tags' names, such as B-PER, or use Parquet "
                "or Arrow files, in which Hugging Face datasets records them"
            )
        else:
            prefix, name = match.groups("") if (match := _TAG_PATTERN.fullmatch(tag)) else ("I", tag)
            type_index = find_type(name)
            is_continued = is_open and prefix in "IMEL" and spans[-1][2] == type_index
            spans.append((spans.pop()[0] if is_continued else start, end, type_index))
            is_open = prefix in "BIM"
        start = end + 1
    return " ".join(tokens), spans


def require_accepted_spans(items: list[Any]) -> None:
    """The words of a span that its annotator rejected may be another entity, so they are not outside one."""
    for number, fields in enumerate(map(convert_to_mapping, items), 1):
        if not fields:
            continue
        if has_content(answer := fields.get("answer")) and str(answer).strip().lower() != "accept":
            raise RejectedRowError(
                f"span {number} has an answer other than 'accept', so the row is incomplete"
            )
        unknown_keys = set(fields).difference(_KNOWN_SPAN_KEYS)
        if unknown_keys and any(has_content(fields[key]) for key in unknown_keys):
            raise InvalidInputError(
                f"span {number} has an unknown key, which may withdraw or qualify it; keep only 'start', "
                "'end' and 'label'"
            )


def parse_spans(items: list[Any], find_type: Callable[[str], int]) -> list[ExportedSpan]:
    """Accept the triples of doccano and spaCy, and the objects of doccano, Label Studio and Prodigy."""
    spans = []
    for number, item in enumerate(items, 1):
        fields = convert_to_mapping(item) or {}
        if isinstance(item, list) and len(item) == 3:
            fields = dict(zip(("start", "end", "label"), item, strict=True))
        names = fields.get("label") or fields.get("labels") or fields.get("type")
        offsets = [
            convert_to_string(fields.get(key, fields.get(f"{key}_offset")), key) for key in ("start", "end")
        ]
        if not names or not all(map(_OFFSET_PATTERN.fullmatch, offsets)):
            raise InvalidInputError(f"span {number} lacks a whole start, a whole end or a label")
        quote = None if fields.get("text") is None else convert_to_string(fields["text"], "span")
        for name in names if isinstance(names, list) else [names]:
            type_index = find_type(convert_to_string(name, "label"))
            spans.append(ExportedSpan(int(offsets[0]), int(offsets[1]), type_index, quote))
    return spans


def locate_spans(text: str, spans: list[ExportedSpan], has_code_points: bool, is_cell: bool) -> list[Span]:
    """Return spans in code points, under the one unit of offsets that fits text.

    Tools that run in a browser count an emoji as two characters in some versions, and CRLF as one in some. A
    conversion of a table's line breaks also changes those in a cell.
    """
    spans = list(dict.fromkeys(spans))
    # The work below is proportional to this sum, which an upload could otherwise make quadratic in its size.
    if sum(max(0, min(span.end, len(text)) - max(span.start, 0)) for span in spans) > 2 * len(text):
        raise InvalidInputError("has entities that overlap, but a token has only one tag; keep one of them")
    astral_options = [False] if has_code_points or not _ASTRAL_PATTERN.search(text) else [False, True]
    crlf_options = [False, True] if "\r\n" in text and (is_cell or not has_code_points) else [False]
    readings = {
        _convert_offsets(text, spans, doubles_astral, joins_crlf)
        for doubles_astral in astral_options
        for joins_crlf in crlf_options
    }
    # doccano can also count a letter with its marks as one character.
    last_end = max((span.end for span in spans), default=0)
    has_marks = not has_code_points and not text.isascii() and any(map(is_mark, text[:last_end]))
    is_in_doubt = len(readings) > 1 or has_marks
    fitting_readings, errors = set(), []
    for reading in sorted(readings):
        try:
            _require_quotes(text, reading, spans, is_in_doubt)
            fitting_readings.add(tuple(_trim_span(text, span) for span in reading))
        except InvalidInputError as error:
            errors.append(error)
    if len(fitting_readings) > 1:
        raise _create_unit_error()
    if not fitting_readings:
        raise errors[0]
    return list(fitting_readings.pop())


def require_whole_words(text: str, spans: Sequence[Span]) -> None:
    """text is an unquoted cell that begins with a space, which its writer may have added as padding."""
    if any(is_within_word(text, offset) for start, end, _ in spans for offset in (start, end)):
        raise InvalidInputError(
            "text begins with a space, and with it a span cuts a word; put double quotes around the text"
        )


def normalize_spans(text: str, spans: Sequence[Span]) -> tuple[str, tuple[Span, ...]]:
    """Return text without surrounding spaces and with line feeds for line breaks, and its spans in order."""
    ordered = sorted({_trim_span(text, span) for span in spans})
    for index, (start, end, _) in enumerate(ordered):
        if start == end:
            raise InvalidInputError("has an entity that consists of white space")
        if index and start < ordered[index - 1][1]:
            raise InvalidInputError(
                f"has entities that overlap at offset {start}, but a token has only one tag; keep one of them"
            )
    stripped_text = text.lstrip()
    indent = len(text) - len(stripped_text)
    if not indent and "\r" not in text:
        return text.rstrip(), tuple(ordered)
    removed_offsets = [match.start() for match in _CRLF_PATTERN.finditer(stripped_text)]

    def move_offset(offset: int) -> int:
        return offset - indent - bisect.bisect_left(removed_offsets, offset - indent)

    moved_spans = tuple((move_offset(start), move_offset(end), index) for start, end, index in ordered)
    return stripped_text.rstrip().replace("\r\n", "\n"), moved_spans


def _convert_offsets(
    text: str, spans: list[ExportedSpan], doubles_astral: bool, joins_crlf: bool
) -> tuple[Span, ...]:
    if not doubles_astral and not joins_crlf:
        return tuple(span[:3] for span in spans)
    changes = [(match.end(), 1) for match in _ASTRAL_PATTERN.finditer(text)] if doubles_astral else []
    changes += [(match.end(), -1) for match in _CRLF_PATTERN.finditer(text)] if joins_crlf else []
    # From each of these exported offsets on, exported offsets exceed code points by that excess.
    starts, excesses = [0], [0]
    for offset, change in sorted(changes):
        excesses.append(excesses[-1] + change)
        starts.append(offset + excesses[-1])

    def convert_offset(offset: int) -> int:
        return offset - excesses[max(0, bisect.bisect(starts, offset) - 1)]

    return tuple((convert_offset(span.start), convert_offset(span.end), span.type_index) for span in spans)


def _require_quotes(text: str, reading: Sequence[Span], spans: list[ExportedSpan], is_in_doubt: bool) -> None:
    for number, ((start, end, _), span) in enumerate(zip(reading, spans, strict=True), 1):
        if not 0 <= start < end <= len(text):
            raise InvalidInputError(
                f"span {number} has start={span.start} and end={span.end}, so it is empty or outside its "
                f"text of {len(text)} characters"
            )
        if span.quote is not None:
            # Label Studio spells a line break in a quote with a backslash.
            if text[start:end].replace("\\n", " ").split() != span.quote.replace("\\n", " ").split():
                raise InvalidInputError(
                    f"span {number} quotes other characters than the text has from start={span.start} to "
                    f"end={span.end}; export the annotations with the text on which they were made"
                )
        elif is_in_doubt and (is_within_word(text, start) or is_within_word(text, end)):
            raise _create_unit_error()


def _create_unit_error() -> InvalidInputError:
    return InvalidInputError(
        "has emoji, combining marks or CRLF, which tools count differently, and its spans do not show how; "
        "put them in the column 'spans' of a JSON file, with offsets in code points, as Python counts"
    )


def _trim_span(text: str, span: Span) -> Span:
    start, end, type_index = span
    entity = text[start:end]
    start += len(entity) - len(entity.lstrip())
    return start, start + len(entity.strip()), type_index
