"""What an agent reports of its samples besides their number: their mean length, and the hashes of texts."""

from types import SimpleNamespace

import numpy as np
import pytest
from msgspec.structs import replace

from guildhall.accounting.control.enforced_profiles import ClaimedProfile
from guildhall.accounting.control.events import NodeDataChanged
from guildhall.agent.visits import VisitRunner
from guildhall.config import FileSource, SyntheticSource
from guildhall.data.examples import Example
from guildhall.data.sources import open_dataset
from guildhall.data.synthetic import SyntheticDataset
from guildhall.dataplane.arena import Arena
from guildhall.errors import InvalidInputError
from guildhall.learning.sketches import MIN_CUT_WIDTH, decode_sketches
from guildhall.learning.traversal import sketch_validation_samples
from guildhall.models.factory import build_model
from guildhall.wire.agent_messages import ForwardRequest, LocalRequest, VisitIdentity, VisitKey
from guildhall.worker.passes import VisitPasses
from tests.data.test_file_dataset import write_examples
from tests.support.masked_tokens import MASKED_SPEC
from tests.support.models import TEXT_SPEC
from tests.support.worker import WorkerHarness

SAMPLE_COUNT = 12
SPEC = replace(MASKED_SPEC, options=MASKED_SPEC.options | {"width": MIN_CUT_WIDTH})


def test_mean_length_of_a_nodes_files_reaches_the_leader(tmp_path):
    texts = [f"word{index} " * (3 if index % 2 else 7) for index in range(100)]
    path = write_examples(tmp_path / "rows.jsonl", [Example(text, "sentiment", "positive") for text in texts])
    dataset = open_dataset(FileSource(paths=(path,)), TEXT_SPEC, tmp_path / "cache")
    token_count = VisitRunner(build_model(TEXT_SPEC), dataset, "").hello.mean_token_count
    assert token_count == 5

    worker, link = WorkerHarness(), ("archive", "first")
    hello = replace(worker.sessions.by_link[link].hello, mean_token_count=token_count)
    worker.connect_agent("new link", *link, "archive-first", hello)
    status = worker.sessions.build_status(1, worker.core.control)
    assert status.data_changes == (NodeDataChanged(*link, 100, "data", "", token_count),)


def create_attempt(task_weights, request_type):
    """Return the worker's passes, the attempt of a visit to all samples of a node, and those samples."""
    model = build_model(SPEC)
    source = SyntheticSource(seed=0, sample_count=SAMPLE_COUNT, task_weights=task_weights)
    dataset = SyntheticDataset(source, SPEC)
    size = model.parameter_count if request_type is LocalRequest else model.encoder_parameter_count
    fields = VisitKey(VisitIdentity(0, 0), 0), 0, 0, 0, 0, SAMPLE_COUNT, ClaimedProfile()
    reply = VisitRunner(model, dataset, "").run_request(
        request_type(*fields, model.initial_weights[:size].data)
    )
    request = SimpleNamespace(dropout_seed=0, member=SimpleNamespace(index=0))
    attempt = SimpleNamespace(row_count=SAMPLE_COUNT, reply=reply, codec="float32", request=request)
    passes = VisitPasses(model, Arena(), np.random.default_rng(0))
    return passes, attempt, dataset.read_batch(np.arange(SAMPLE_COUNT))


@pytest.mark.parametrize(
    ("task_weights", "request_type"),
    [((1, 0, 1), ForwardRequest), ((1, 0, 1), LocalRequest), ((1, 1, 0), LocalRequest)],
)
def test_sketch_of_a_visit_has_the_hash_of_the_same_text_in_the_pool(task_weights, request_type):
    passes, attempt, samples = create_attempt(task_weights, request_type)
    weights = passes.model.initial_weights
    attempt.trunk_result = passes.run_trunk(attempt, weights)
    visit_hashes, pool_hashes = (
        sorted(decode_sketches(data)[0][["label", "text_hash"]].tolist())
        for data in (
            passes.sketch_samples([attempt], SAMPLE_COUNT),
            sketch_validation_samples(passes.model, weights, samples, step=0),
        )
    )
    assert visit_hashes == pool_hashes
    assert len({text_hash for _, text_hash in visit_hashes} - {0}) == len(attempt.trunk_result.labels) > 1


def test_wrong_number_of_hashes_is_refused():
    passes, attempt, _ = create_attempt((1, 0, 1), ForwardRequest)
    attempt.reply = replace(attempt.reply, text_hashes=bytes(3))
    with pytest.raises(InvalidInputError, match="text_hashes has 3 bytes"):
        passes.run_trunk(attempt, passes.model.initial_weights)
