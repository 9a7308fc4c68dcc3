"""Translation memories in TMX.

Each translation unit is parsed as a document of its own. The parser therefore never sees a DOCTYPE, so it
expands no entity and opens no file, and a malformed unit costs no other. See journal/task-files.md.
"""

import codecs
import io
import re
from collections.abc import Iterator
from typing import BinaryIO, TextIO
from xml.etree.ElementTree import Element, TreeBuilder
from xml.parsers import expat

from guildhall.data.rows import MAX_ROW_BYTES, READ_SIZE, UNSPACED_LETTERS, Record, Values
from guildhall.errors import InvalidInputError

# By the first bytes of a file, which are a byte order mark or "<".
_ENCODINGS = {
    codecs.BOM_UTF32_LE: "utf-32",
    codecs.BOM_UTF32_BE: "utf-32",
    codecs.BOM_UTF16_LE: "utf-16",
    codecs.BOM_UTF16_BE: "utf-16",
    codecs.BOM_UTF8: "utf-8",
    b"<\0": "utf-16-le",
    b"\0<": "utf-16-be",
}
_DECLARED_ENCODING_PATTERN = re.compile(rb"""\s*<\?xml[^>]*?encoding\s*=\s*["']((?i:(?!utf))[\w.-]+)""")
# A comment, CDATA section or processing instruction hides tags, also while it is incomplete.
_MARKUP_PATTERN = re.compile(
    r"<(?:!--.*?(?:-->|\Z)|!\[CDATA\[.*?(?:\]\]>|\Z)|\?.*?(?:\?>|\Z)"
    r"|(?P<body>body[\s/>])|(?P<start>tu[\s>])|(?P<end>/tu\s{0,32}>)|(?P<last>/tmx\s{0,32}>))",
    re.DOTALL,
)
_MAX_TAG_LENGTH = 64
# The content of these is markup of the original document. A placeholder can stand for a line break.
_CODE_REPLACEMENTS = {"bpt": "", "ept": "", "it": "", "ut": "", "ph": " ", "x": " ", "bx": "", "ex": ""}
# The type or the content of a code that separates words, and of one that does not.
_BREAK_CODE_PATTERN = re.compile(
    r"(?i)\A(?:x-)?(?:lb|pb|cb|br|tab)\Z|<(?:\w+:)?(?:br|tab)\b|</?(?:p|li|div|td)[\s>]|\\(?:line|par|tab)\b"
)
_HYPHENATION_CODE_PATTERN = re.compile(r"(?i)soft-?hyphen|&shy;|\\-")
# XML forbids these characters, so they can stand for the replacement of an unpaired code of another type.
_UNKNOWN_CODES = {"ut": "\0", "ph": "\1", "x": "\1"}
_LETTER = rf"[^\W{UNSPACED_LETTERS}]"
_CODE_IN_WORD_PATTERN = re.compile(rf"[\0\1](?<={_LETTER}.)[\0\1]*+{_LETTER}")


def find_encoding(data: bytes) -> str:
    """Return the encoding of the XML document that begins with data."""
    if encoding := next((name for start, name in _ENCODINGS.items() if data.startswith(start)), ""):
        return encoding
    # An editor that converts a file to UTF-8 leaves encoding="UTF-16" in its declaration.
    encoding = match[1].decode() if (match := _DECLARED_ENCODING_PATTERN.match(data)) else "utf-8"
    try:
        "<".encode(encoding)
    except (LookupError, UnicodeError):
        raise InvalidInputError("declares an unknown encoding; save it as UTF-8 or UTF-16") from None
    return encoding


def read_units(stream: BinaryIO, encoding: str, reader_version: int) -> Iterator[Record]:
    errors = "surrogatepass" if encoding.startswith(("utf-16", "utf-32")) else "surrogateescape"
    try:
        for unit in _split_units(io.TextIOWrapper(stream, encoding, errors)):
            yield _parse_unit(unit, reader_version), len(unit)
    except UnicodeError:
        raise InvalidInputError(f"is truncated, or is not valid {encoding}") from None


def _split_units(stream: TextIO) -> Iterator[str]:
    """Yield each tu element. One without an end tag extends to the next."""
    text, position, is_in_body, is_closed = "", 0, False, False
    unit_start: int | None = None
    while addition := stream.read(max(READ_SIZE, len(text))):
        text += addition
        for match in _MARKUP_PATTERN.finditer(text, position):
            if not match.lastgroup and match.end() == len(text):
                position = match.start()
                break
            position = match.end()
            if match.lastgroup in ("body", "last"):
                is_in_body, is_closed = match.lastgroup == "body", match.lastgroup == "last"
            elif match.lastgroup and is_in_body:
                if unit_start is not None:
                    yield text[unit_start : position if match["end"] else match.start()]
                unit_start = match.start() if match["start"] else None
        else:
            position = max(position, len(text) - _MAX_TAG_LENGTH)
        offset = position if unit_start is None else unit_start
        text, position, unit_start = text[offset:], position - offset, None if unit_start is None else 0
        if len(text) > MAX_ROW_BYTES:
            raise InvalidInputError(f"a <tu> element or comment exceeds {MAX_ROW_BYTES} characters")
    if not is_closed or unit_start is not None:
        raise InvalidInputError("is truncated or is not TMX: it lacks </tmx> after its last <tu> element")


def _parse_unit(unit: str, reader_version: int) -> Values | str:
    # Without namespace processing, a tool's prefixed attributes need no declaration.
    parser, builder = expat.ParserCreate(), TreeBuilder()
    parser.StartElementHandler, parser.EndElementHandler = builder.start, builder.end
    parser.CharacterDataHandler = builder.data
    try:
        parser.Parse(unit, True)
        variants = [
            (variant.get("xml:lang") or variant.get("lang") or "", _get_text(segment, reader_version))
            for variant in builder.close().iterfind("tuv")
            for segment in variant.iterfind("seg")
        ]
    except expat.ExpatError as error:
        if expat.errors.messages[error.code] == expat.errors.XML_ERROR_UNDEFINED_ENTITY:
            return "uses an XML entity that is not predefined; such entities are never expanded"
        return f"is not well-formed XML: {expat.errors.messages[error.code]}"
    except UnicodeError:
        return "has bytes that are invalid in the file's encoding; save it as UTF-8 or UTF-16"
    except RecursionError:
        return "has inline elements that are nested too deeply"
    if any(_CODE_IN_WORD_PATTERN.search(text) for _, text in variants if "\0" in text or "\1" in text):
        return (
            "has an inline code between two letters, which may or may not separate words; put a space beside "
            "it, or remove it"
        )
    translation = tuple(
        (language, " ".join(text.replace("\0", "").replace("\1", " ").split())) for language, text in variants
    )
    return {"text": translation, "translation": translation}


def _get_text(element: Element, reader_version: int) -> str:
    if element.tag not in _CODE_REPLACEMENTS:
        parts = (_get_text(child, reader_version) + (child.tail or "") for child in element)
        return (element.text or "") + "".join(parts)
    if reader_version < 5:
        return _CODE_REPLACEMENTS[element.tag]
    descriptions = element.get("type", ""), element.text or ""
    if any(map(_BREAK_CODE_PATTERN.search, descriptions)):
        return " "
    if any(map(_HYPHENATION_CODE_PATTERN.search, descriptions)):
        return ""
    return _UNKNOWN_CODES.get(element.tag, "")
