import hashlib
import stat

import numpy as np
import pytest
from msgspec.structs import replace

from guildhall.member.preflight import run_preflight
from guildhall.protection import noise_keys
from guildhall.protection.noise import expand_noise
from guildhall.wire.step_messages import StepKey
from tests.support.file_node import FileNode

SEED, STEP, LENGTH = bytes(32), StepKey(1, 5), 100_001


@pytest.fixture
def config(tmp_path):
    return FileNode(tmp_path).config


def test_noise_has_the_moments_of_a_normal_distribution():
    noise = expand_noise(SEED, STEP, 0, LENGTH, deviation=2) / 2
    assert [(noise**power).mean() for power in (1, 2, 4)] == pytest.approx([0, 1, 3], rel=0.03, abs=0.01)


def test_noise_has_the_same_bits_on_every_machine_and_in_every_release():
    units = np.rint(expand_noise(SEED, STEP, 0, 1 << 20, deviation=100_000.3))
    assert hashlib.sha256(units.astype("<i4")).hexdigest()[:16] == "848c7a9d96dbd78b"


@pytest.mark.parametrize(("step", "member_index"), [(STEP, 1), (StepKey(1, 6), 0), (StepKey(2, 5), 0)])
def test_repeated_seed_gives_independent_noise(step, member_index):
    first, second = expand_noise(SEED, STEP, 0, LENGTH, 1), expand_noise(SEED, step, member_index, LENGTH, 1)
    assert abs(np.corrcoef(first, second)[0, 1]) < 0.02


def test_only_the_same_key_derives_a_seed_from_its_nonce():
    first, second = noise_keys.create_noise_seed(b"key"), noise_keys.create_noise_seed(b"key")
    assert noise_keys.find_noise_seed(b"key", first.nonce) == first.seed != second.seed
    assert noise_keys.find_noise_seed(b"other key", first.nonce) is None


def test_key_is_private_to_its_node_and_created_once(config):
    key = noise_keys.ensure_noise_key(config)
    assert noise_keys.ensure_noise_key(replace(config, name="other")) != key
    assert noise_keys.ensure_noise_key(config) == noise_keys.read_noise_key(config) == key
    assert stat.S_IMODE(noise_keys.get_noise_key_path(config).stat().st_mode) == 0o600


def test_damaged_key_is_refused_and_kept(config):
    noise_keys.ensure_noise_key(config)
    (path := noise_keys.get_noise_key_path(config)).write_bytes(b"short")
    with pytest.raises(noise_keys.NoiseKeyError, match="has 5 bytes; expected 32"):
        noise_keys.ensure_noise_key(config)
    checks = run_preflight(replace(config, disclosure="operator", min_member_count=1))
    assert "has 5 bytes" in next(check for check in checks if check.name == "disclosure").detail
    assert path.read_bytes() == b"short"
