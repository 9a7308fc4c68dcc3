import os
import shutil

import pytest
from msgspec import UNSET
from msgspec.structs import replace

from guildhall.accounting.manifest import Task
from guildhall.cli.node import update_model
from guildhall.config import AgentConfig, Endpoint, load_config
from guildhall.config.model_config import read_model, replace_model
from guildhall.member.enrollment import update_node_model
from guildhall.models.factory import build_model

NEW_TASK = Task("added", ("no", "yes"), is_default=True)


@pytest.fixture
def config_path(config, client):
    client.get_cooperative().first_model_version = 7
    client.get_cooperative().manifest.model = replace(config.model, tasks=(*config.model.tasks, NEW_TASK))
    return config.tls.key_file.with_name("agent.toml")


def test_link_comments_owner_and_mode_are_kept(client, config, config_path, tmp_path):
    target = config_path.rename(tmp_path / "managed.toml")
    config_path.symlink_to(target)
    target.write_text("# approved\n" + target.read_text().replace("[data]", "# public only\n[data]"))
    target.chmod(0o640)
    if os.geteuid() == 0:
        os.chown(target, 1234, 1235)
    expected = target.stat()

    copy_path = update_node_model(client, config_path)

    assert config_path.is_symlink()
    assert "# approved" in target.read_text() and "# public only" in target.read_text()
    for status in target.stat(), copy_path.stat():
        assert (status.st_uid, status.st_gid, status.st_mode) == (
            expected.st_uid,
            expected.st_gid,
            expected.st_mode,
        )
    assert load_config(copy_path, AgentConfig) == config
    assert load_config(config_path, AgentConfig) == replace(
        config, model=client.get_cooperative().manifest.model
    )


@pytest.mark.parametrize(
    "text",
    [
        'model = { revision = "2", tasks = [{ name = "a", labels = ["x", "y"] }] }\n',
        'model.revision = "2"\nmodel.tasks = [{ name = "a", labels = ["x", "y"] }]\nname = "n"\n',
        '[model]\r\nrevision = "2"\r\n[tls]\r\n[[model.tasks]]\r\nname = "a"\r\nlabels = ["x", "y"]\r\n',
        '[model]\nrevision = "2"\n[model.options]\nb = 1\n[[model.tasks]]\nname = "a"\nlabels = ["x", "y"]\n',
    ],
)
def test_each_toml_notation_is_edited(tmp_path, text):
    (path := tmp_path / "agent.toml").write_bytes(text.encode())
    expected = replace(
        read_model(path), tasks=(*read_model(path).tasks, NEW_TASK, Task("t", kind="masked-token"))
    )
    replace_model(path, expected, first_version=1)
    assert read_model(path) == expected
    expected = replace(read_model(path), tasks=(NEW_TASK,), options={"width": 8}, revision=UNSET, seed=3)
    replace_model(path, expected, first_version=1)
    assert read_model(path) == expected


@pytest.mark.parametrize("is_same_tokenizer", [True, False])
def test_local_tokenizer_is_kept_while_it_gives_the_same_model(
    client, config, config_path, tmp_path, is_same_tokenizer
):
    tokenizers = pytest.importorskip("tokenizers")
    (local := tmp_path / "local").mkdir()
    tokenizers.Tokenizer(tokenizers.models.BPE({"a": 0}, [])).save(str(local / "tokenizer.json"))
    remote = shutil.copytree(local, tmp_path / "remote")
    if not is_same_tokenizer:
        tokenizers.Tokenizer(tokenizers.models.BPE({"a": 0, "b": 1}, [])).save(str(remote / "tokenizer.json"))
    replace_model(config_path, replace(config.model, tokenizer=str(local)), first_version=0)
    manifest = client.get_cooperative().manifest
    manifest.model = replace(manifest.model, tokenizer=str(remote))
    manifest.model_digest = build_model(manifest.model).digest

    update_node_model(client, config_path)

    assert read_model(config_path) == replace(
        manifest.model, tokenizer=str(local if is_same_tokenizer else remote)
    )
    assert update_node_model(client, config_path) is None


def test_command_replaces_moved_workers_and_prints_the_default_task(client, config, config_path, capsys):
    cooperative = client.get_cooperative()
    cooperative.workers = (Endpoint(name="worker-1", host="127.0.0.1", port=9),)
    update_model.__wrapped__(client, config_path)
    expected = replace(config, workers=cooperative.workers, model=cooperative.manifest.model)
    assert load_config(config_path, AgentConfig) == expected
    assert "Default task: added (previously none)" in capsys.readouterr().out
