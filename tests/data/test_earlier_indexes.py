"""An index of release 0.5.0 never trains again, and the entries that it supplied still verify."""

import json
import tarfile
from types import SimpleNamespace
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from guildhall.accounting.profiles import ExcludeTask
from guildhall.config import FileSource
from guildhall.data.file_dataset import FileDataset
from guildhall.data.index.catalog import Catalog
from guildhall.data.index.indexer import Indexer
from guildhall.formats.indexes import CATALOG_FILE, GENERATION_BYTES, decode_commits, encode_commit
from guildhall.member.node_data import list_indexed_datasets, open_readable_catalog
from guildhall.member.recomputation import UpdateRecomputer
from guildhall.models.factory import build_model
from tests.data.ambiguous_files import CASES
from tests.data.test_ambiguous_files import index_directory
from tests.fixtures.write_version_5_indexes import ARCHIVE_PATH, describe_samples

with tarfile.open(ARCHIVE_PATH) as archive:
    NAMES = [name.split("/")[1] for name in archive.getnames() if name.endswith("/expected.json")]


def extract_node(directory, name):
    """Return the configuration of a node whose index release 0.5.0 wrote, and what that index gave."""
    with tarfile.open(ARCHIVE_PATH) as archive:
        archive.extractall(
            directory, [each for each in archive if each.name.startswith(f"./{name}/")], filter="data"
        )
    directory /= name
    source = FileSource(paths=(directory / "data",))
    config = SimpleNamespace(
        name="node", model=CASES[name].spec, data=source, data_directory=directory / "index"
    )
    # An index has absolute paths, and its name depends on the first.
    [index] = config.data_directory.iterdir()
    data = (index / CATALOG_FILE).read_bytes()
    commits = [commit for commit, _ in decode_commits(data[GENERATION_BYTES:])]
    for commit in commits:
        for file_index, state in commit.files.items():
            relative_path = state.path.decode().partition(f"/{name}/")[2]
            commit.files[file_index] = replace(state, path=bytes(directory / relative_path))
    (index / CATALOG_FILE).write_bytes(data[:GENERATION_BYTES] + b"".join(map(encode_commit, commits)))
    index.rename(open_catalog(config).directory)
    return config, json.loads((directory / "expected.json").read_text())


def open_catalog(config):
    return Catalog(config.data.paths, config.model, config.data_directory)


def list_recorded_samples(config, expected):
    datasets = list_indexed_datasets(config, expected["sample_count"], expected["digest"])
    return [describe_samples(each, len(config.model.tasks)) for each in datasets]


@pytest.mark.parametrize("name", NAMES)
def test_index_is_rebuilt_and_its_samples_can_still_be_read(tmp_path, name):
    config, expected = extract_node(tmp_path, name)
    current = index_directory(CASES[name].write_files(tmp_path / "current/data"), config.model)
    catalog = open_catalog(config)
    assert catalog.is_outdated
    assert open_readable_catalog(config).sample_count == current.sample_count
    assert list_recorded_samples(config, expected) == [expected["samples"]]
    Indexer(catalog).update_index()
    assert FileDataset(catalog, catalog.sample_count).digest == current.digest
    assert expected["samples"] in list_recorded_samples(config, expected)


def test_entry_that_omitted_fewer_rows_of_the_same_dataset_still_verifies(tmp_path):
    config, expected = extract_node(tmp_path, "tabs below a title")
    Indexer(open_catalog(config)).update_index()
    model = build_model(config.model)
    node = Mock(node_id="node", index=0, sample_count=3, dataset_digest=expected["digest"])
    member = Mock(nodes={"node": node})
    manifest = Mock(
        model_digest=model.digest, reference_output=model.reference_output, precise_output=(), seed=0
    )
    recomputer = UpdateRecomputer(
        Mock(get_member=lambda _: member), "clinic", [config], Mock(manifest=manifest)
    )
    # An agent of release 0.5.0 can also take part in steps of a later format.
    state = Mock(step=Mock(epoch=0, format_version=6), inputs=Mock(member=member))
    for excluded_count in 1, 3:
        visit = Mock(node_id="node", sample_start=0, sample_count=3, excluded_count=excluded_count)
        assert (
            len(recomputer.read_visit(Mock(path=[visit]), state, [ExcludeTask("risk")])) == 3 - excluded_count
        )


def test_index_of_plain_text_from_before_source_digests_is_rebuilt(tmp_path):
    """Without a source digest, a model change can make the original of a dataset count as its copy."""
    case = CASES["tabs below a title"]
    catalog = Catalog([case.write_files(tmp_path / "data")], case.spec, tmp_path / "index")
    Indexer(catalog).update_index()
    source_digest, data = catalog.source_digest, (path := catalog.directory / CATALOG_FILE).read_bytes()
    [(commit, _)] = decode_commits(data[GENERATION_BYTES:])
    segments = [replace(each, reader_version=3, total_source_hash=None) for each in commit.segments]
    path.write_bytes(data[:GENERATION_BYTES] + encode_commit(replace(commit, segments=segments)))
    catalog = Catalog(catalog.paths, case.spec, tmp_path / "index")
    assert catalog.is_outdated and not catalog.source_digest
    Indexer(catalog).update_index()
    assert catalog.source_digest == source_digest != ""
