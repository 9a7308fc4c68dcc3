import itertools
import random
import sys
import unicodedata

import pytest
from msgspec.structs import replace

from guildhall.data.examples import Example, encode_examples, encode_truncated_examples
from guildhall.data.normalization import normalize_text
from guildhall.errors import InvalidInputError
from tests.support.models import TEXT_SPEC

NORMALIZE = unicodedata.normalize
MARKS = [
    each for each in map(chr, range(sys.maxunicode + 1)) if unicodedata.combining(NORMALIZE("NFKD", each)[0])
]
UNORDERED_MARKS = "a" + "\u0301" * 2000 + "\u0316" * 2000


@pytest.fixture
def normalized_texts(monkeypatch):
    texts = []

    def record_text(form, text):
        texts.append(text)
        return NORMALIZE(form, text)

    monkeypatch.setattr(unicodedata, "normalize", record_text)
    return texts


def has_unordered_marks(text):
    classes = [unicodedata.combining(each) for character in text for each in NORMALIZE("NFKD", character)]
    return any(first > second > 0 for first, second in itertools.pairwise(classes))


@pytest.mark.parametrize("field", ["task", "label"])
@pytest.mark.parametrize(
    "name", [UNORDERED_MARKS, "\ufdfa" * 4000, "1" * 4000], ids=["marks", "ligatures", "digits"]
)
def test_long_name_is_refused_before_normalization(normalized_texts, field, name):
    with pytest.raises(InvalidInputError, match=f"{field}.* is unknown"):
        encode_examples(TEXT_SPEC, [replace(Example("text", "stars", "1"), **{field: name})])
    assert max(map(len, normalized_texts), default=0) < 100


def test_surrounding_spaces_do_not_count_toward_the_length_of_a_name():
    assert encode_examples(TEXT_SPEC, [Example("text", "stars", "2".center(4000))]).labels.tolist() == [1]


@pytest.mark.parametrize("encode", [encode_examples, encode_truncated_examples])
@pytest.mark.parametrize(("revision", "separator"), [("1", ""), ("2", ""), ("2", "\N{SOFT HYPHEN}")])
def test_tokenizer_passes_no_long_run_to_the_insertion_sort(normalized_texts, encode, revision, separator):
    spec = replace(TEXT_SPEC, revision=revision, sequence_length=512)
    encode(spec, [Example(separator.join(UNORDERED_MARKS), "stars", "1")])
    assert normalized_texts
    assert not any(map(has_unordered_marks, normalized_texts))


def test_no_mark_interrupts_a_run(normalized_texts):
    normalize_text("".join(f"\u0301\u0316{mark}" for mark in MARKS))
    assert not has_unordered_marks(normalized_texts[-1])


def test_result_equals_nfkc():
    generator = random.Random(0)
    for _ in range(2000):
        alphabet = generator.sample(MARKS, 20) + list("\u0301\u0316\u0338\u0344\u0f73\uff9e") * 4
        alphabet += generator.sample("a <\u1ea5\u30ab\u1100\u1161\u09c7\u09be\u2260\u00a8\u3000\ufdfa", 3)
        text = "".join(generator.choices(alphabet, k=200))
        assert normalize_text(text) == NORMALIZE("NFKC", text)
