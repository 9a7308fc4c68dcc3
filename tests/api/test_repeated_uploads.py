"""An identical upload stores an asset again."""

import pytest

from guildhall.accounting.records import compute_sha256
from tests.support.api import create_examples
from tests.support.waiting import wait_until

OPERATIONS = {
    "probe": ("register_skill", "download_probe", ["skill"]),
    "pool": ("replace_validation_set", "download_validation_set", []),
    "held-out": ("replace_held_out_set", "download_held_out_set", []),
}


@pytest.mark.parametrize("name", OPERATIONS)
def test_identical_upload_restores_an_asset_that_every_replica_has_lost(cluster, clients, name):
    upload_name, download_name, arguments = OPERATIONS[name]
    upload, download = (getattr(clients["operator"], each) for each in (upload_name, download_name))
    examples = create_examples(name, 256)
    clients["operator"].set_paused(True)
    response, asset = upload(*arguments, examples), download(*arguments)
    paths = [path / compute_sha256(asset) for path in cluster.directory.glob("data/*/store/assets")]
    wait_until(lambda: paths and all(path.exists() for path in paths))
    for path in paths:
        path.unlink()

    assert upload(*arguments, examples) == response
    assert download(*arguments) == asset
