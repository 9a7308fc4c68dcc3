"""The hashing tokenizer under the Unicode tables of different Python versions."""

import unicodedata
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from guildhall.data import normalization
from guildhall.data.tokenizer import load_tokenizer
from tests.support.models import TEXT_SPEC

# Unicode 15, which Python 3.12 has, added this letter and normalizes it to a Cyrillic one.
NEW_LETTER = "\U0001e030"
DEPENDS_ON_PYTHON = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="stored entries depend on this revision's tokens"
)


def normalize_with_new_letter(form, text):
    return unicodedata.normalize(form, text.replace(NEW_LETTER, "\N{CYRILLIC SMALL LETTER A}"))


@pytest.mark.parametrize("revision", [*(pytest.param(each, marks=DEPENDS_ON_PYTHON) for each in "12"), "3"])
def test_tokens_do_not_depend_on_the_unicode_tables(monkeypatch, revision):
    def encode_text(normalize):
        monkeypatch.setattr(normalization, "unicodedata", SimpleNamespace(normalize=normalize))
        return load_tokenizer(replace(TEXT_SPEC, revision=revision)).encode_text(f"a{NEW_LETTER}b")

    assert encode_text(unicodedata.ucd_3_2_0.normalize) == encode_text(normalize_with_new_letter)
