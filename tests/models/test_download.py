"""Downloads of a pretrained model from a mock hub that closes connections early."""

import hashlib
import json
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from guildhall.data.tokenizer import pin_revision
from guildhall.errors import InvalidInputError
from guildhall.models.export import write_model_export
from guildhall.models.factory import build_model
from tests.support.models import create_initial_export
from tests.support.pretrained import update_config, write_random_encoder

huggingface_hub = pytest.importorskip("huggingface_hub")


class HubHandler(BaseHTTPRequestHandler):
    def do_GET(self):
        self.server.requested_paths.append(self.path)
        path = self.server.directory / self.path.rpartition("/")[2]
        if not path.is_file():
            self.send_headers(404, {"X-Error-Code": "EntryNotFound", "Content-Length": 0})
            return
        data = path.read_bytes()
        offset = int(self.headers.get("Range", "bytes=0-").removeprefix("bytes=").partition("-")[0])
        headers = {
            "ETag": hashlib.sha256(data).hexdigest(),
            "Content-Length": len(data) - offset,
            "Content-Range": f"bytes {offset}-{len(data) - 1}/{len(data)}",
        }
        self.send_headers(206 if offset else 200, headers)
        if self.command == "GET":
            self.server.downloads.append((path.name, offset))
            self.wfile.write(data[offset:][: self.server.max_response_bytes.get(path.name)])

    def do_HEAD(self):
        self.do_GET()

    def send_headers(self, status, headers):
        self.send_response_only(status)
        for name, value in (headers | {"X-Repo-Commit": "a" * 40}).items():
            self.send_header(name, value)
        self.end_headers()


@pytest.fixture
def hub(tmp_path, monkeypatch):
    with ThreadingHTTPServer(("127.0.0.1", 0), HubHandler) as server:
        server.directory, server.downloads, server.max_response_bytes = tmp_path / "repository", [], {}
        server.requested_paths = []
        # Models are cached by spec, so each test has its own repository name.
        server.spec = replace(
            write_random_encoder(server.directory, "bert"), tokenizer=f"example/{tmp_path.name}"
        )
        endpoint = f"http://127.0.0.1:{server.server_port}"
        url_template = endpoint + "/{repo_id}/resolve/{revision}/{filename}"
        monkeypatch.setattr("huggingface_hub.constants.ENDPOINT", endpoint)
        monkeypatch.setattr("huggingface_hub.constants.HUGGINGFACE_CO_URL_TEMPLATE", url_template)
        monkeypatch.setattr("huggingface_hub.constants.HF_HUB_CACHE", str(tmp_path / "cache"))
        monkeypatch.setattr("huggingface_hub.constants.HF_HUB_OFFLINE", False)
        monkeypatch.setattr("huggingface_hub.constants.HF_HUB_ETAG_TIMEOUT", 10)
        monkeypatch.setattr("huggingface_hub.constants.DOWNLOAD_CHUNK_SIZE", 1024)
        monkeypatch.setattr("huggingface_hub.file_download.time", Mock())
        threading.Thread(target=server.serve_forever, args=[0.01]).start()
        yield server
        server.shutdown()


def test_download_continues_at_the_offset_of_a_closed_connection(hub):
    hub.max_response_bytes["model.safetensors"] = 16384
    model = build_model(pin_revision(hub.spec))
    assert [offset for name, offset in hub.downloads if name == "model.safetensors"] == [0, 16384, 32768]
    assert model.digest == build_model(replace(hub.spec, tokenizer=str(hub.directory))).digest


@pytest.mark.parametrize("file_name", ["tokenizer.json", "config.json", "model.safetensors"])
def test_failed_download_is_reported_and_completed_by_the_next_attempt(hub, file_name):
    hub.max_response_bytes[file_name] = 0
    with pytest.raises(InvalidInputError, match="peer closed connection"):
        build_model(pin_revision(hub.spec))
    completed_downloads = {download for download in hub.downloads if download[0] != file_name}
    hub.max_response_bytes.clear()
    hub.downloads.clear()
    build_model(pin_revision(hub.spec))
    assert (file_name, 0) in hub.downloads
    assert completed_downloads.isdisjoint(hub.downloads)


@pytest.mark.parametrize("file_name", ["tokenizer.json", "config.json", "model.safetensors"])
def test_cache_with_one_file_is_completed(hub, file_name):
    huggingface_hub.hf_hub_download(hub.spec.tokenizer, file_name)
    build_model(pin_revision(hub.spec))
    assert sorted(hub.downloads) == [("config.json", 0), ("model.safetensors", 0), ("tokenizer.json", 0)]


@pytest.mark.parametrize(
    "key",
    [
        "attn_implementation",
        "_attn_implementation",
        "_attn_implementation_internal",
        "experts_implementation",
    ],
)
@pytest.mark.parametrize("value", ["flash_attention_2", "kernels-community/example", {"": "other/example"}])
def test_kernel_that_a_checkpoint_names_is_not_requested(hub, tmp_path, key, value):
    expected_output = build_model(pin_revision(hub.spec)).precise_output
    hub.requested_paths.clear()
    update_config(hub.directory, **{key: value})
    spec = replace(hub.spec, tokenizer=str(hub.directory))

    write_model_export(tmp_path / "export", *create_initial_export(spec))

    assert hub.requested_paths == []
    assert build_model(spec).precise_output == expected_output
    assert "_implementation" not in (tmp_path / "export/config.json").read_text()


@pytest.mark.parametrize("is_directory", [False, True])
@pytest.mark.parametrize("has_base_files", [False, True])
def test_adapter_is_refused_without_a_request_for_its_base_model(hub, is_directory, has_base_files):
    adapter = {"peft_type": "LORA", "base_model_name_or_path": "other/base"}
    (hub.directory / "adapter_config.json").write_text(json.dumps(adapter))
    if not has_base_files:
        for name in "config.json", "model.safetensors":
            (hub.directory / name).unlink()
    spec = replace(hub.spec, tokenizer=str(hub.directory)) if is_directory else pin_revision(hub.spec)

    with pytest.raises(InvalidInputError, match="merge_and_unload"):
        build_model(spec)

    assert all(hub.spec.tokenizer in path for path in hub.requested_paths)


def test_repository_without_safetensors_is_refused_without_a_conversion(hub):
    (hub.directory / "model.safetensors").rename(hub.directory / "pytorch_model.bin")

    with pytest.raises(InvalidInputError, match=r"model\.safetensors"):
        build_model(pin_revision(hub.spec))

    assert not any("discussions" in path or "refs" in path for path in hub.requested_paths)
