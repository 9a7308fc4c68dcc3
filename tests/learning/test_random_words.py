import numpy as np
import pytest

from guildhall.accounting.control.pay_rules import PayRules
from guildhall.accounting.control.quotas import Allocation
from guildhall.accounting.entries import Status, create_entries
from guildhall.accounting.pay.discounts import MAX_DISCOUNT, compute_discounts
from guildhall.accounting.steps.standings import advance_standings
from guildhall.data.examples import Example, encode_examples
from guildhall.learning.inspection import SampleInspector
from guildhall.learning.random_words import MIN_HALF_COUNT, MIN_POOL_TEXT_COUNT
from guildhall.learning.sketches import VALIDATION_INDEX, decode_sketches, encode_text_sketches
from guildhall.learning.text_sketches import (
    REFERENCE_COUNTS,
    draw_text_references,
    sketch_text_references,
    sketch_text_visit,
)
from guildhall.learning.traversal import run_local_visit, sketch_validation_samples
from guildhall.models.factory import build_model
from tests.support.masked_tokens import MASKED_SPEC

WIDTH = 96
QUOTA = 8
# Offsets from the pool's text in standard deviations, of about the sizes measured with MiniLM.
ORIGINAL, SHUFFLED, UNIFORM, OTHER_LANGUAGE = np.eye(4, WIDTH) * np.array([[0], [1.2], [4.5], [7]])


@pytest.fixture(scope="module")
def model():
    return build_model(MASKED_SPEC)


def inspect_texts(offsets_by_step, shuffled_offset=SHUFFLED):
    """Return the entries by step and member. offsets_by_step has each member's expected text sketch."""
    generator = np.random.default_rng(0)
    step_count, member_count, _ = np.shape(offsets_by_step)
    allocation = Allocation(np.arange(member_count), {}, np.zeros(member_count, np.int64))
    entries = create_entries(step_count * member_count).reshape(step_count, member_count)
    entries["member_index"] = allocation.member_indexes
    entries[["status", "sample_count", "update_norm"]] = Status.APPLIED, QUOTA, 1
    inspector = SampleInspector()
    standings = np.zeros(0)
    for step_entries, offsets in zip(entries, offsets_by_step, strict=True):
        step_entries["discount"] = compute_discounts(PayRules(), allocation, standings)
        for kind, count in REFERENCE_COUNTS.items():
            vectors = generator.normal((ORIGINAL, shuffled_offset, UNIFORM)[kind], size=(count, WIDTH))
            labels = 2 * kind + np.arange(count) % 2
            inspector.add_validation_sketches(encode_text_sketches(vectors, labels, VALIDATION_INDEX))
        visits = enumerate(generator.normal(offsets, QUOTA**-0.5))
        data = b"".join(encode_text_sketches(vector[None], QUOTA, index) for index, vector in visits)
        inspector.add_sketches(data, step_entries)
        inspector.write_evidence(step_entries)
        standings = advance_standings(standings, step_entries)
    return entries


def create_texts(count):
    return encode_examples(
        MASKED_SPEC, [Example(f"river {index} floods in spring") for index in range(count)]
    )


def test_random_words_are_discounted_after_enough_samples():
    discounts = inspect_texts([[0.7 * SHUFFLED, SHUFFLED, 1.2 * SHUFFLED + 0.6 * UNIFORM]] * 30)["discount"]
    assert not discounts[: 2 * MIN_HALF_COUNT // QUOTA].any()
    assert (discounts[-1] == MAX_DISCOUNT).all()


def test_text_in_another_language_or_with_rare_words_gets_no_evidence():
    offsets = [ORIGINAL, OTHER_LANGUAGE + 1.5 * SHUFFLED, 0.5 * SHUFFLED + 0.3 * UNIFORM]
    entries = inspect_texts([offsets] * 40)
    assert not entries["label_weight"].any() and not entries["discount"].any()


def test_model_that_ignores_word_order_discounts_nobody():
    assert not inspect_texts([[SHUFFLED, SHUFFLED + UNIFORM]] * 30, 0.2 * SHUFFLED)["discount"].any()


def test_discount_ends_after_the_member_replaces_its_text():
    discounts = inspect_texts([[SHUFFLED]] * 20 + [[ORIGINAL]] * 90)["discount"][:, 0]
    assert discounts[20] == MAX_DISCOUNT and discounts[-1] == 0


def test_sketch_from_the_gradient_equals_that_from_the_activations(model):
    activations, gradient = run_local_visit(model, model.initial_weights, create_texts(1), seed=0)
    visit = sketch_text_visit(model, gradient[model.encoder_parameter_count :], 1, member_index=3)
    reference = sketch_text_references(model, model.initial_weights, activations, np.zeros(1, np.int32))
    _, texts = decode_sketches(visit + reference)
    assert texts["member_index"].tolist() == [3, VALIDATION_INDEX]
    assert texts["vector"].any()
    np.testing.assert_allclose(*texts["vector"], atol=2e-3)


@pytest.mark.parametrize("value", [0, 1e38, np.inf, np.nan])
def test_degenerate_gradient_has_no_sketch(model, value):
    gradient = np.full(model.parameter_count - model.encoder_parameter_count, value, np.float32)
    assert sketch_text_visit(model, gradient, 1, member_index=0) == b""


def test_references_keep_one_mask_and_need_a_large_enough_pool(model):
    pool = create_texts(MIN_POOL_TEXT_COUNT)
    original, shuffled, uniform = (batch for batch, _ in draw_text_references(model, pool, step=0))
    assert (original.tokens != shuffled.tokens).any()
    np.testing.assert_array_equal(np.sort(original.tokens), np.sort(shuffled.tokens))
    np.testing.assert_array_equal(uniform.tokens == 0, original.tokens[: len(uniform)] == 0)
    _, texts = decode_sketches(sketch_validation_samples(model, model.initial_weights, pool, step=0))
    assert len(texts) == sum(REFERENCE_COUNTS.values())
    assert sketch_validation_samples(model, model.initial_weights, pool[1:], step=0) == b""
