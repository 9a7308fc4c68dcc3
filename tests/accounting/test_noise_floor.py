import functools
import itertools

import pytest
from msgspec.structs import replace

from guildhall.accounting.entries import decode_entries
from guildhall.accounting.manifest import ModelSpec, Task
from guildhall.accounting.records import SupplementaryNoise
from guildhall.accounting.steps.noise_floor import (
    compute_noise_terms,
    compute_supplement_weights,
    count_admitted_members,
    get_min_sample_count,
)
from guildhall.accounting.steps.verification import verify_entries
from guildhall.errors import IntegrityError
from guildhall.ledger.store.state import advance_state
from guildhall.models.options import complete_options
from tests.support.replica_chain import Chain

STANDIN = ModelSpec(tasks=(Task("task", ("no", "yes")),))
MINILM = replace(STANDIN, factory="huggingface", tokenizer="sentence-transformers/all-MiniLM-L6-v2")


@pytest.mark.parametrize(
    ("spec", "expected"),
    [
        (STANDIN, 1024),
        (complete_options(MINILM), 1024),
        # Without options, all layers have adapters.
        (MINILM, 8192),
        (complete_options(replace(MINILM, options={"target_modules": "query"})), 8192),
        (complete_options(replace(MINILM, options={"adapted_layer_count": 4})), 8192),
        (complete_options(replace(MINILM, options={"lora_rank": 64})), 2048),
        (replace(STANDIN, factory="package.module:create"), 2048),
        (replace(STANDIN, tasks=(Task("text", kind="masked-token"),)), 2048),
        (replace(STANDIN, tasks=(Task("entities", ("name",), "token-tagging"),)), 2048),
        (replace(STANDIN, tasks=(Task("codes", ("a", "b"), "multi-label"),)), 1024),
        (complete_options(replace(MINILM, tasks=(Task("codes", ("a", "b"), "multi-label"),))), 1024),
        (replace(STANDIN, tasks=(Task("answers", kind="another-kind"),)), 2048),
    ],
)
def test_only_measured_models_have_the_smaller_minimum(spec, expected):
    assert get_min_sample_count(spec) == expected


@pytest.mark.parametrize(
    ("protected_counts", "operator_counts", "discount", "expected_counts"),
    [
        ([], [], 0, (0, 0)),
        ([2], [], 0, (1022, 0)),
        ([], [2], 0, (0, 1022)),
        # The least noise that smooths the rounding of protected updates.
        (32 * [32], [], 0, (4, 0)),
        ([2], [2], 500, (255.5, 1)),
        ([], 512 * [2], 500, (0, 0)),
        # No member knows more than an eighth of the noise.
        (7 * [4096], [], 0, (4096, 0)),
        ([1000, 24], [], 0, (6976, 0)),
        # The service knows the noise of the nodes with disclosure="operator".
        ([32], 64 * [32], 0, (992, 0)),
        ([32], [256], 0, (992, 768)),
        ([32], [], 500, (248, 0)),
        ([32], [32], 1000, (0, 0)),
    ],
)
def test_supplementary_noise_is_what_the_highest_floor_lacks(
    protected_counts, operator_counts, discount, expected_counts
):
    terms = (
        [compute_noise_terms(STANDIN, count, discount) for count in counts]
        for counts in (protected_counts, operator_counts)
    )
    assert compute_supplement_weights(*terms) == tuple(count * 10**6 for count in expected_counts)


@pytest.mark.parametrize(
    ("protected_keys", "operator_keys", "expected_counts"),
    [
        (8 * [b"a"], [], (4, 0)),
        (7 * [b"a"] + [b""], [], (896, 0)),
        (4 * [b""] + 3 * [b"a"] + [b"b"], [], (512, 0)),
        (6 * [b"a"] + 2 * [b"b"], [], (768, 0)),
        (8 * [b"a"], [b"a"], (4, 0)),
        (8 * [b"a"], [b""], (4, 892)),
        (8 * [b""], [b"a"], (4, 0)),
    ],
)
def test_projected_noise_hides_only_updates_with_the_same_projection(
    protected_keys, operator_keys, expected_counts
):
    terms = (
        [compute_noise_terms(STANDIN, 128, 0, key) for key in keys]
        for keys in (protected_keys, operator_keys)
    )
    assert compute_supplement_weights(*terms) == tuple(count * 10**6 for count in expected_counts)


@pytest.mark.parametrize("other_count", [0, 2])
def test_admitted_nodes_are_the_largest_set_that_meets_all_of_its_demands(other_count):
    for min_counts in itertools.product(range(1, 7), repeat=4):
        subsets = (each for size in range(5) for each in itertools.combinations(min_counts, size))
        expected = max((each for each in subsets if max(each, default=0) <= len(each) + other_count), key=len)
        member_count = count_admitted_members(min_counts, other_count)
        assert sorted(count for count in min_counts if count <= member_count) == sorted(expected)
        assert member_count == len(expected) + other_count


def test_step_must_record_exactly_the_noise_that_its_floor_requires():
    chain = Chain()
    chain.append_steps(1)
    state = functools.reduce(advance_state, (each.record for each in chain.payloads), None)
    entries = decode_entries(state.record.entries)
    entries["has_noise"][0] = entries["is_protected"][0] = 1
    sample_count, spec = int(entries["sample_count"][0]), state.control.manifest.model
    noise = SupplementaryNoise("custodian", (get_min_sample_count(spec) - sample_count) * 10**6, (0.0,) * 4)

    def verify_noise(*supplements, format_version=5):
        record = replace(state.record, supplementary_noise=supplements, format_version=format_version)
        verify_entries(record, entries, state.control)

    verify_noise(noise)
    verify_noise(format_version=4)
    for supplements in (
        (),
        [replace(noise, weight=noise.weight - 1)],
        [replace(noise, source="service")],
        [noise] * 2,
    ):
        with pytest.raises(IntegrityError, match="its noise floor requires"):
            verify_noise(*supplements)
    for fingerprint in (1e6, 0, 0, 0), (float("nan"), 0, 0, 0), ():
        with pytest.raises(IntegrityError, match="cannot explain its fingerprint"):
            verify_noise(replace(noise, fingerprint=fingerprint))
