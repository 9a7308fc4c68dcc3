"""An export that fails after its first bytes names the file that every replica has lost."""

import httpx
import pytest

from guildhall.client import Client
from guildhall.errors import NotFoundError, UnavailableError
from tests.support.api import create_headers


@pytest.fixture(scope="module", autouse=True)
def lost_probe(cluster, clients):
    """The SHA-256 of a probe that is deleted from every replica, like the weights of model version 2."""
    clients["operator"].set_paused(True)
    probe = clients["operator"].list_skills()[0].probe
    cluster.stop()
    for pattern in f"assets/{probe}", "weights-2.safetensors":
        paths = list(cluster.directory.rglob(pattern))
        assert len(paths) == 3
        for path in paths:
            path.unlink()
    cluster.start_processes([*cluster.list_names("ledger"), *cluster.list_names("api")])
    clients["operator"].get_status()
    return probe


def test_lost_probe_is_named_and_the_previous_export_is_kept(clients, lost_probe, tmp_path):
    path = tmp_path / "ledger.export"
    clients["auditor"].download_export(path, weights_from=None)
    expected = path.read_bytes()

    with pytest.raises(NotFoundError, match=lost_probe):
        clients["auditor"].download_export(path, weights_from=None, include_assets=True)

    assert path.read_bytes() == expected


def test_lost_model_is_named(cluster, clients, tmp_path):
    clients["auditor"].download_export(tmp_path / "ledger.export", weights_from=3)
    admin = cluster.admin
    with (
        Client(admin.api_urls, admin.read_token("auditor"), admin.ca_file, retry_seconds=0) as client,
        pytest.raises(UnavailableError, match="the weights file of model_version=2 is missing"),
    ):
        client.download_export(tmp_path / "ledger.export")


def test_other_client_still_sees_an_incomplete_body(cluster, http):
    headers = create_headers(cluster.admin.read_token("auditor"))
    with pytest.raises(httpx.RemoteProtocolError):
        http.get("/v1/export?include_assets=true", headers=headers)
