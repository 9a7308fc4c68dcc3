import itertools
import math

import numpy as np
import pytest
from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes

from guildhall.accounting.steps.fingerprints import Fingerprinter
from guildhall.codecs import shares
from guildhall.codecs.noise import Noise
from guildhall.protection.key_streams import create_seed, expand_key_stream, expand_mask_bits
from guildhall.protection.noise import compute_noise_deviation, draw_noise
from guildhall.protection.projections import NORM_TOLERANCE_FACTOR, Projector, RandomRows, estimate_norm
from guildhall.wire.step_messages import StepKey
from guildhall.worker.custodian_links import STEPS_PER_RANDOM_SEED
from tests.support.protection import create_basis

LENGTH = 5003
SETTINGS = list(
    itertools.product([1e-6, 0.003, 0.7], [2, 64, 4096, 1 << 20], [1, 2, 10, 128, 65535], [0, 500, 990])
)


def create_noise(deviation, length=LENGTH):
    return draw_noise(bytes(32), StepKey(1, 1), 0, length, deviation)


def split_update(update, noise, unit, mask_bits):
    worker_share = shares.subtract_mask(shares.round_with_noise(update, noise, unit), mask_bits)
    return worker_share, shares.create_custodian_share(mask_bits, noise, np.empty_like(update))


def test_shares_add_up_to_the_rounded_update_with_its_noise_in_every_setting():
    generator, mask_bits = np.random.default_rng(0), expand_mask_bits(bytes(32), LENGTH)
    for setting in SETTINGS:
        share_format, deviation = shares.choose_share_format(*setting), compute_noise_deviation(*setting)
        unit, noise = share_format.unit, create_noise(share_format.noise_deviation)
        original = generator.normal(0, 2 * deviation, LENGTH).astype(np.float32)
        update = original.copy()

        units = np.add(*split_update(update, noise, unit, mask_bits), dtype=np.int64)

        assert (unit * units == update).all(), setting
        assert np.abs(update - original - unit * noise.compute_vector()).max() <= 0.501 * unit, setting
        assert share_format.noise_deviation * unit >= deviation * (1 - 1e-12), setting
        assert share_format.noise_deviation <= min(1.5 * math.sqrt(setting[2]), 8), setting
        assert math.frexp(share_format.step_unit)[0] == 0.5


@pytest.mark.parametrize("discount", [0, 990])
def test_rounding_keeps_an_update_that_is_far_below_one_unit(discount):
    share_format = shares.choose_share_format(0.003, 40_960, 2, discount)
    update = np.full(1 << 20, 0.05, np.float32)

    units = shares.round_with_noise(update, create_noise(share_format.noise_deviation, len(update)), unit=1)

    assert units.mean() == pytest.approx(0.05, rel=0.03)


@pytest.mark.parametrize("mask_byte", [0, 255])
def test_element_out_of_range_is_limited_in_the_update_and_in_its_shares(mask_byte):
    update = np.array([1e38, -1e38, 4096, 3], np.float32)
    noise = Noise(np.array([65535, 0, 32768, 32768], np.uint16), shares.MAX_NOISE_UNITS)
    mask_bits = np.full((3, 4), 257 * mask_byte, np.uint16)

    units = np.add(*split_update(update, noise, 0.5, mask_bits), dtype=np.int64)

    assert units.tolist() == (2 * update).tolist() == [4130, -4130, 4095, 6]


@pytest.mark.parametrize("byte_count", [0, 5, 32, 33, 100_003])
def test_key_stream_is_that_of_aes_256_ctr(byte_count):
    seed = bytes(range(32))
    expected = Cipher(algorithms.AES256(seed), modes.CTR(bytes(16))).encryptor().update(bytes(byte_count))
    assert expand_key_stream(seed, byte_count).tobytes() == expected


def test_workers_share_is_new_for_the_same_update_and_has_no_edge():
    units = np.random.default_rng(0).integers(-100, 100, 1 << 18, np.int16)
    first, second = (
        shares.subtract_mask(units.copy(), expand_mask_bits(create_seed(), len(units))) for _ in range(2)
    )

    assert abs(np.corrcoef([units, first, second])[np.triu_indices(3, 1)]).max() < 0.02
    assert first.std() == pytest.approx(math.sqrt((4**15 + 4**14 + 4**13) / 12), rel=0.01)
    # A sum of two uniform terms would have about 250 elements this close to its limits.
    assert (np.abs(first) > shares.MASK_OFFSET - 700).sum() < 40


def test_products_of_both_shares_add_up_to_those_of_the_update():
    generator = np.random.default_rng(0)
    update, directions = (
        generator.normal(0, 50, LENGTH).astype(np.float32),
        generator.random((3, LENGTH), "f"),
    )
    projector, total = Projector(create_basis(directions)), np.zeros(LENGTH, np.int32)
    pair = split_update(update, create_noise(3), 7, expand_mask_bits(create_seed(), LENGTH))

    products = sum(projector.add_share(share, 7, total) for share in pair)

    fingerprint = Fingerprinter(0, LENGTH).compute_fingerprint(update)
    assert products == pytest.approx([*fingerprint, *directions.astype(float) @ update], abs=1e-4)
    assert (total == update).all()


@pytest.mark.parametrize("indexes", [[7], [7, 7 + 512], [7, 8], range(0, LENGTH, 512), range(LENGTH)])
def test_norm_estimate_accepts_the_limit_and_refuses_five_times_as_much_for_any_support(indexes):
    units = np.zeros(LENGTH, np.int16)
    units[list(indexes)] = 1000
    norm = np.linalg.norm(units)
    products = [RandomRows(bytes([index]) * 32, LENGTH).multiply_share(units) for index in range(200)]

    norms = np.array([estimate_norm(each, LENGTH, norm) for each in products], float)

    assert np.square(norms / norm).mean() == pytest.approx(1, abs=0.08)
    assert not any(estimate_norm(each, LENGTH, norm / 5) for each in products)


def test_false_rounding_level_does_not_hide_a_large_update():
    units = np.random.default_rng(0).integers(-4, 5, LENGTH, np.int16)
    products = RandomRows(bytes(32), LENGTH).multiply_share(units)
    assert estimate_norm(products, LENGTH, 1e9, 255) > 0.95 * estimate_norm(products, LENGTH, 1e9, 0)


def test_search_by_acceptance_finds_no_large_update_before_the_random_rows_change():
    generator, rows = np.random.default_rng(0), RandomRows(bytes(32), LENGTH)

    def perturb_update(update, norm):
        candidate = update / np.linalg.norm(update) + 0.15 * generator.standard_normal(LENGTH) / LENGTH**0.5
        return norm * candidate / np.linalg.norm(candidate)

    accepted, norm = generator.standard_normal(LENGTH), 0.95 * NORM_TOLERANCE_FACTOR
    for _ in range(STEPS_PER_RANDOM_SEED):
        candidate = perturb_update(accepted, 1.02 * norm)
        if estimate_norm(rows.multiply_share(1000 * candidate), LENGTH, max_norm=1000):
            accepted, norm = candidate, 1.02 * norm

    assert norm < 3
