"""Each place that reads a data file takes the dialect that the user names."""

import pytest

from guildhall.cluster import genesis
from guildhall.cluster.spec import ClusterSpec
from guildhall.config import AgentConfig, FileSource, load_config, write_config
from guildhall.errors import InvalidInputError
from guildhall.member.enrollment import enroll_node
from guildhall.member.node_data import index_current_files, stream_left_out_rows
from guildhall.member.skills import read_probe
from tests.support.models import STANDIN_SPEC


@pytest.fixture
def path(tmp_path):
    rows = (f"line {index}\\nnext\tinsurance-risk\tlow\n" for index in range(20))
    (path := tmp_path / "export.tsv").write_text("text\ttask\tlabel\n" + "".join(rows))
    return path


def test_probe_needs_the_dialect_of_an_ambiguous_file(path):
    with pytest.raises(InvalidInputError, match=r"line 2: .*--dialect"):
        read_probe(path, STANDIN_SPEC)
    assert read_probe(path, STANDIN_SPEC, "postgresql")[0][0].text == "line 0\nnext"


def test_cooperative_file_names_the_dialect_of_its_validation_set(path):
    source = FileSource(paths=(path,), dialect={"*.tsv": "postgresql"})
    write_config(config_path := path.with_name("source.toml"), source)
    assert load_config(config_path, FileSource) == source
    pool, held_out = genesis.load_validation_samples(ClusterSpec(model=STANDIN_SPEC, validation=source))
    assert len(pool) + len(held_out or ()) == 20


def test_enrollment_stores_the_dialect(client, path, tmp_path):
    config = load_config(
        enroll_node(client, "first", tmp_path / "node", [path], dialect="mysql"), AgentConfig
    )
    assert index_current_files(config).sample_count == 20
    assert list(stream_left_out_rows(config)) == []


def test_name_that_is_removed_before_the_first_start_is_no_pattern(client, path, tmp_path):
    listed_path = path.rename(path.with_name("export?.tsv"))
    config_path = enroll_node(client, "first", tmp_path / "node", [listed_path], dialect="mysql")
    listed_path.rename(path.with_name("export1.tsv"))
    assert index_current_files(load_config(config_path, AgentConfig)).sample_count == 0
