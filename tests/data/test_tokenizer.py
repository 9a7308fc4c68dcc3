import zlib

import pytest
from hypothesis import given, strategies
from msgspec.structs import replace

from guildhall.cluster.generation import complete_existing_model, complete_new_model
from guildhall.data.tokenizer import MarkAwareHashingTokenizer, load_tokenizer, pin_revision
from guildhall.errors import InvalidInputError
from tests.support.models import TEXT_SPEC

HINDI_TEXT = "मेरा पार्सल नहीं आया"


def encode_text(text):
    return load_tokenizer(pin_revision(TEXT_SPEC)).encode_text(text)


def hash_words(words):
    return [1 + zlib.crc32(word.encode()) % (TEXT_SPEC.vocabulary_size - 1) for word in words]


@pytest.mark.parametrize(
    "text",
    [
        HINDI_TEXT,
        "என் பார்சல் வரவில்லை",
        "আমার পার্সেল",
        "لَمْ يَصِلْ",
        "ẹ\u0300kọ\u0301",
        "\U00011107\U00011127\U00011108",
    ],
)
def test_combining_marks_stay_in_their_words(text):
    assert encode_text(text) == hash_words(text.split())


@pytest.mark.parametrize(
    ("text", "expected_words"),
    [
        ("Liefer\xadschein", ["lieferschein"]),
        ("\u200fمی\u200cروم", ["میروم"]),
        ("one\u200btwo", ["one", "two"]),
        ("İSTANBUL", ["istanbul"]),
        ("CAFE\u0301\u2019s", ["café", "'", "s"]),
        ("आया।", ["आया", "।"]),
        ("ไม่ดี", ["ไ", "ม่", "ดี"]),
        ("很好\U00020bb7\U00020bb7", ["很", "好", "\U00020bb7", "\U00020bb7"]),
        ("❤\ufe0f👍\U0001f3fd", ["❤", "👍\U0001f3fd"]),
    ],
)
def test_word_boundaries(text, expected_words):
    assert encode_text(text) == hash_words(expected_words)


def test_stored_model_without_a_revision_keeps_its_tokens():
    assert pin_revision(replace(TEXT_SPEC, revision="1")) == TEXT_SPEC
    assert len(load_tokenizer(TEXT_SPEC).encode_text("पार्सल")) == 5
    assert load_tokenizer(TEXT_SPEC).digest != load_tokenizer(pin_revision(TEXT_SPEC)).digest


def test_only_a_new_cooperative_or_an_explicit_change_gets_the_latest_revision():
    new_model = complete_new_model(TEXT_SPEC)
    assert new_model.revision == "3"
    assert complete_existing_model(TEXT_SPEC, previous=new_model) == new_model
    assert complete_existing_model(TEXT_SPEC, previous=TEXT_SPEC) == TEXT_SPEC
    assert complete_existing_model(replace(TEXT_SPEC, revision="3"), previous=TEXT_SPEC) == new_model
    stored_model = replace(new_model, revision="2")
    assert complete_existing_model(TEXT_SPEC, previous=stored_model) == stored_model


def test_unknown_revision_is_refused():
    with pytest.raises(InvalidInputError, match=r"has the revisions \['1', '2', '3'\]"):
        load_tokenizer(replace(TEXT_SPEC, revision="4"))


def test_words_do_not_depend_on_the_unicode_version_of_python():
    # Planes 4 to 13 are unassigned, and those after 14 are for private use.
    code_points = (*range(0x40000), *range(0xE0000, 0xE1000))
    text = " ".join(f"a{chr(code_point)}\N{COMBINING DOT BELOW}b" for code_point in code_points)
    words = load_tokenizer(pin_revision(TEXT_SPEC))._find_words(text)
    assert zlib.crc32(" ".join(words).encode(errors="replace")) == 3964709939


@given(strategies.text(strategies.characters(max_codepoint=127)) | strategies.text())
def test_sample_count_equals_the_number_of_samples(text):
    tokenizer = MarkAwareHashingTokenizer(100, 1)
    assert tokenizer.count_samples(text) == len(tokenizer.split_text(text))
