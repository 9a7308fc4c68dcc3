import pytest

from guildhall.accounting.manifest import RetentionPolicy
from guildhall.cli.retention import choose_retention
from guildhall.cluster.spec import create_synthetic_spec
from guildhall.errors import InvalidInputError


def test_default_bounds_the_latest_versions_and_keeps_samples(capsys):
    spec = create_synthetic_spec(8, 1)
    retention = choose_retention(spec, None).retention
    assert retention.keep_sample_every
    assert f"{retention.keep_latest:,} in 5.0 GB" in capsys.readouterr().out
    assert choose_retention(spec, "all").retention == RetentionPolicy()


def test_policy_of_the_cooperative_file_is_never_replaced():
    spec = create_synthetic_spec(8, 1, retention=RetentionPolicy())
    assert choose_retention(spec, None) == spec
    with pytest.raises(InvalidInputError, match="--retention excludes"):
        choose_retention(spec, "sampled")
