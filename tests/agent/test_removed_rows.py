"""An agent process uses no row that its member has removed from its files or from its configuration."""

import asyncio
import fcntl
import itertools
import random
import time

import pytest
from msgspec.structs import replace

from guildhall.agent.datasets import serve_datasets
from guildhall.config import FileSource
from guildhall.data.index import writer
from guildhall.data.sources import open_dataset
from guildhall.member.node_data import find_recorded_dataset, index_current_files, open_catalog
from tests.data.test_file_dataset import append_bytes, write_examples
from tests.support.file_node import SPEC, FileNode, create_examples, run_recording_worker
from tests.support.waiting import wait_until

SUFFIXES = (".jsonl", ".csv", ".jsonl.gz", ".jsonl.zst", ".parquet")


@pytest.fixture
def node(tmp_path):
    return FileNode(tmp_path)


@pytest.fixture
def worker(node):
    with run_recording_worker(node.certificates) as worker:
        node.save_config(workers=(worker.endpoint,))
        yield worker


@pytest.mark.parametrize("change", ["unlisted", "rewritten", "table"])
def test_outdated_index_is_not_served_while_the_indexer_cannot_write(tmp_path, node, worker, change):
    public = write_examples(tmp_path / "public.jsonl", create_examples(0))
    private = write_examples(tmp_path / "private" / "rows.jsonl.gz", create_examples(1))
    node.save_config([public, private])
    open_dataset(node.config.data, SPEC, node.config.data_directory)
    if change == "unlisted":
        node.save_config([public])
    elif change == "rewritten":
        write_examples(private, create_examples(2, 30))
    else:
        private.with_name("_delta_log").mkdir()

    with (open_catalog(node.config).directory / "lock").open("wb") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        with node.run_agent():
            wait_until(lambda: worker.hellos or "rows.jsonl.gz" in node.log_path.read_text())
            assert worker.hellos == []
            fcntl.flock(lock, fcntl.LOCK_UN)
            worker.wait_for_labels({0})
    assert 1 not in worker.get_labels(start_time=0)


@pytest.mark.parametrize("cause", ["reader", "dialect"])
def test_index_of_another_reader_or_dialect_is_not_served(tmp_path, monkeypatch, node, worker, cause):
    path = write_examples(tmp_path / "rows.csv", create_examples(0))
    node.save_config([path])
    with monkeypatch.context() as patch:
        patch.setattr(writer, "READER_VERSION", 3 if cause == "reader" else writer.READER_VERSION)
        source = replace(node.config.data, dialect="spark" if cause == "dialect" else "auto")
        open_dataset(source, SPEC, node.config.data_directory)
    catalog = open_catalog(node.config)
    served_datasets = []

    async def serve_dataset(dataset):
        served_datasets.append(dataset.generation)
        raise StopAsyncIteration

    with pytest.raises(ExceptionGroup):
        asyncio.run(serve_datasets(node.config, serve_dataset))
    assert len(served_datasets) == 1
    assert served_datasets != [catalog.generation]


def test_new_size_is_not_reported_after_consent_is_withdrawn(tmp_path, node, worker):
    # Without samples the node gets no request, so no reply makes it read its configuration.
    path = write_examples(tmp_path / "rows.jsonl", [])
    node.save_config([path])
    with node.run_agent():
        wait_until(lambda: worker.hellos)
        node.save_config(disclosure="protected")
        write_examples(path, create_examples(0))
        open_dataset(node.config.data, SPEC, node.config.data_directory)
        wait_until(lambda: "sends nothing" in node.log_path.read_text())
    assert {hello.sample_count for hello in worker.hellos} == {0}


def test_removed_file_with_square_brackets_is_not_replaced_by_an_unlisted_one(tmp_path, node, worker):
    public, removed, _ = (
        write_examples(tmp_path / name, create_examples(label))
        for label, name in enumerate(["public.jsonl", "export[1].jsonl", "export1.jsonl"])
    )
    node.save_config([removed, public])
    with node.run_agent():
        worker.wait_for_labels({0, 1})
        removed.unlink()
        # The agent indexes its paths in order, so this row follows any match of the first.
        append_bytes(public, write_examples(tmp_path / "addition.jsonl", create_examples(3)).read_bytes())
        wait_until(lambda: 3 in worker.get_labels(start_time=0))
    assert 2 not in worker.get_labels(start_time=0)


def test_valid_saves_are_not_reported_as_errors(tmp_path, node, worker):
    paths = [write_examples(tmp_path / f"{label}.jsonl", create_examples(label)) for label in range(3)]
    node.save_config([paths[0]])
    with node.run_agent():
        for label, path in enumerate(paths):
            node.save_config([path])
            worker.wait_for_labels({label})
    assert "until its configuration is corrected" not in node.log_path.read_text()


class RandomMember:
    """Changes a node's files and configuration, and records when it removed each group of rows."""

    def __init__(self, directory, node, seed):
        self._directory = directory
        self._node = node
        self._generator = random.Random(seed)
        self._new_labels = itertools.count()
        self._paths = [directory / "data"]
        self._withdrawn_paths = []
        self.labels_by_path = {}
        self.removal_times = {}
        for suffix, parent in itertools.product(SUFFIXES, [directory, directory / "data"]):
            self._add_file(parent, suffix)

    def apply_random_actions(self):
        actions = [
            self._add_random_file,
            self._append_rows,
            self._rewrite_file,
            self._rewrite_file,
            self._withdraw_file,
            self._run_commands,
        ]
        for action in self._generator.sample(actions, self._generator.randint(1, 4)):
            action()
            # This varies the phase of the agent in which the next action occurs.
            time.sleep(self._generator.uniform(0, 0.5))

    def _add_random_file(self):
        parent = self._generator.choice([self._directory, self._directory / "data"])
        self._add_file(parent, self._generator.choice(SUFFIXES))

    def _add_file(self, parent, suffix):
        label = next(self._new_labels)
        self._write_file(path := parent / f"{label}{suffix}", [label])
        if parent == self._directory:
            self._paths.append(path)
        self._node.save_config(self._paths)

    def _write_file(self, path, labels):
        write_examples(path, [example for label in labels for example in create_examples(label)])
        self.labels_by_path[path] = labels

    def _append_rows(self):
        path = self._generator.choice([path for path in self.labels_by_path if ".jsonl" in path.suffixes])
        label = next(self._new_labels)
        addition = write_examples(self._directory / "staging" / path.name, create_examples(label))
        append_bytes(path, addition.read_bytes())
        self.labels_by_path[path].append(label)

    def _rewrite_file(self):
        path = self._generator.choice(list(self.labels_by_path))
        labels = self.labels_by_path[path]
        removed_label = labels.pop(self._generator.randrange(len(labels)))
        self._write_file(path, [*labels, *itertools.islice(self._new_labels, self._generator.randint(1, 3))])
        self.removal_times[removed_label] = time.monotonic()

    def _withdraw_file(self):
        path = self._generator.choice(list(self.labels_by_path))
        labels = self.labels_by_path.pop(path)
        if path in self._paths:
            self._paths.remove(path)
            self._node.save_config(self._paths)
        else:
            path = path.rename(self._directory / path.name)
        self._withdrawn_paths.append(path)
        self.removal_times |= dict.fromkeys(labels, time.monotonic())

    def _run_commands(self):
        config = replace(self._node.config, data=FileSource(paths=(*self._paths, *self._withdrawn_paths)))
        index_current_files(config)
        find_recorded_dataset(config, 1, "another digest")


@pytest.mark.parametrize("seed", range(3))
def test_no_visit_that_is_requested_after_a_removal_uses_a_removed_row(tmp_path, node, worker, seed):
    member = RandomMember(tmp_path, node, seed)
    with node.run_agent():
        worker.wait_for_labels(itertools.chain(*member.labels_by_path.values()))
        for _ in range(6):
            member.apply_random_actions()
            worker.wait_for_labels(itertools.chain(*member.labels_by_path.values()))
    assert member.removal_times
    for label, removal_time in member.removal_times.items():
        assert label not in worker.get_labels(removal_time)


@pytest.mark.parametrize("changes", [{"disclosure": "protected"}, {"paths": []}], ids=str)
def test_agent_that_cannot_train_erases_the_copy_of_a_deleted_file(tmp_path, node, worker, changes):
    path = write_examples(tmp_path / "rows.jsonl.gz", create_examples(0))
    node.save_config([path], disclosure="protected")
    open_dataset(node.config.data, SPEC, node.config.data_directory)
    catalog = open_catalog(node.config)
    with node.run_agent():
        wait_until(lambda: "sends nothing" in node.log_path.read_text())
        assert catalog.has_copied_text
        path.unlink()
        node.save_config(**changes)
        wait_until(lambda: catalog.is_text_erased)


def test_nodes_with_one_data_directory_and_first_path_serve_their_own_files(tmp_path, node, worker):
    shared, first, second = (
        write_examples(tmp_path / f"{each}.jsonl", create_examples(each)) for each in range(3)
    )
    node.save_config([shared, first])
    existing_directory = open_catalog(node.config).directory
    other = FileNode(tmp_path / "other")
    other.save_config(name="other", tls=other.certificates.create_agent_tls("clinic", "other")[0])
    with node.run_agent(), run_recording_worker(other.certificates) as other_worker:
        worker.wait_for_labels({0, 1})
        existing_directory.rename(tmp_path / "deleted")
        generation = wait_until(lambda: open_catalog(node.config).generation)
        other.save_config(
            [shared, second], workers=(other_worker.endpoint,), data_directory=node.config.data_directory
        )
        with other.run_agent():
            other_worker.wait_for_labels({0, 2})
            assert open_catalog(node.config).generation == generation
    assert open_catalog(node.config).directory == existing_directory
    assert (worker.get_labels(0), other_worker.get_labels(0)) == ({0, 1}, {0, 2})
