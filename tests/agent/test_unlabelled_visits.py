from types import SimpleNamespace

import numpy as np
import pytest
from msgspec.structs import replace

from guildhall.accounting.control.enforced_profiles import ClaimedProfile
from guildhall.agent.visits import VisitRunner
from guildhall.config import SyntheticSource
from guildhall.data.synthetic import SyntheticDataset
from guildhall.dataplane.arena import Arena
from guildhall.errors import InvalidInputError
from guildhall.models.factory import build_model
from guildhall.wire.agent_messages import ForwardRequest, LocalRequest, VisitIdentity, VisitKey
from guildhall.worker.passes import VisitPasses
from tests.support.masked_tokens import MASKED_SPEC

SAMPLE_COUNT = 12


def run_request(task_weights, request_type=LocalRequest):
    model = build_model(MASKED_SPEC)
    source = SyntheticSource(seed=0, sample_count=100, task_weights=task_weights)
    size = model.parameter_count if request_type is LocalRequest else model.encoder_parameter_count
    key, weights = VisitKey(VisitIdentity(0, 0), 0), model.initial_weights[:size].data
    runner = VisitRunner(model, SyntheticDataset(source, MASKED_SPEC), region="")
    return runner.run_request(request_type(key, 0, 0, 0, 0, SAMPLE_COUNT, ClaimedProfile(), weights))


@pytest.mark.parametrize("task_weights", [(0, 1, 0), (1, 1, 0), (1, 0, 1)])
def test_reply_has_activations_and_labels_of_labelled_samples_only(task_weights):
    reply = run_request(task_weights)
    tasks = reply.tasks.tolist()
    assert set(tasks) == set(np.flatnonzero(task_weights))
    labelled_count = SAMPLE_COUNT - tasks.count(MASKED_SPEC.masked_task_index)
    assert reply.labels.nbytes == 4 * labelled_count
    assert reply.activations.nbytes == 4 * labelled_count * MASKED_SPEC.options["width"]
    assert (len(reply.gradient) == build_model(MASKED_SPEC).encoder_parameter_count) == (
        labelled_count == SAMPLE_COUNT
    )


def test_split_visit_of_unlabelled_samples_is_refused():
    with pytest.raises(InvalidInputError, match="would disclose the masked tokens"):
        run_request((1, 1, 0), ForwardRequest)


@pytest.mark.parametrize(
    ("changes", "message"),
    [
        ({"gradient": memoryview(bytes(4))}, "gradient has 4 bytes"),
        ({"labels": memoryview(bytes(4))}, "labels has 4 bytes"),
        ({"tasks": np.full(SAMPLE_COUNT, 3, np.int32).data}, "a task index is outside"),
    ],
)
def test_worker_refuses_an_invalid_reply(changes, message):
    passes = VisitPasses(build_model(MASKED_SPEC), Arena(), np.random.default_rng(0))
    reply = replace(run_request((0, 1, 0)), **changes)
    with pytest.raises(InvalidInputError, match=message):
        passes.run_trunk(SimpleNamespace(row_count=SAMPLE_COUNT, reply=reply, codec="float32"), None)
