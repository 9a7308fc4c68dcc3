"""An agent with random computation times. It uses the production Connector and VisitRunner."""

import ssl
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from typing import cast

from msgspec.structs import replace

from guildhall.agent.connector import Connector
from guildhall.agent.shares import ShareRunner
from guildhall.agent.visits import VisitRunner
from guildhall.config import Disclosure, Endpoint
from guildhall.data.batch import Batch, Indexes
from guildhall.errors import NotFoundError
from guildhall.testing.simulator import model
from guildhall.testing.simulator.backend import get_flat_model
from guildhall.testing.simulator.custodian import CUSTODIAN_KEY
from guildhall.testing.simulator.network import Process
from guildhall.transport.agent_handshake import AGENT_CHANNEL, receive_request
from guildhall.transport.connection import Connection, open_connection
from guildhall.wire import agent_messages as messages
from guildhall.wire.model_messages import ModelDelta, ModelSnapshot, ModelUpdate
from guildhall.wire.step_messages import Message

CONNECT_TIMEOUT_SECONDS = 5.0
# Such an agent cannot run a local visit. Each start draws this, so a member's nodes can differ.
SPLIT_ONLY_PROBABILITY = 0.2
MAX_COMPUTATION_SECONDS = 0.05
# A slow computation causes hedging, but ends before the timeout.
SLOW_COMPUTATION_PROBABILITY = 0.03
MAX_SLOW_COMPUTATION_SECONDS = 0.6
MODEL_DAMAGE_PROBABILITY = 0.03


@dataclass
class _NodeDataset:
    node_index: int
    digest: str
    sample_count: int = model.SAMPLES_PER_NODE

    def read_batch(self, indexes: Indexes) -> Batch:
        return model.get_samples(self.node_index)[indexes]


class SimulatedAgent:
    """check_request receives each message of a visit, and each ModelUpdate.

    While has_random_failures holds, some computations are slow, and some copies of the model get damaged.
    get_extra_seconds is added to each computation.
    """

    def __init__(
        self,
        process: Process,
        node_index: int,
        workers: Sequence[Endpoint],
        context: ssl.SSLContext,
        check_request: Callable[[Message], None],
        has_random_failures: Callable[[], bool],
        get_extra_seconds: Callable[[], float],
    ) -> None:
        self.connector = Connector(workers, self._serve_worker)
        self._process = process
        self._random = process.scheduler.random
        self._context = context
        self._check_request = check_request
        self._has_random_failures = has_random_failures
        self._get_extra_seconds = get_extra_seconds
        self._is_split_only = self._random.random() < SPLIT_ONLY_PROBABILITY
        region = process.network.regions[process.name]
        self._dataset = _NodeDataset(node_index, process.identity.member_id)
        self._runner = VisitRunner(get_flat_model(), self._dataset, region)

    def require_noise(self, disclosure: Disclosure, min_member_count: int) -> None:
        """Call this before the connector runs."""
        arguments = get_flat_model(), self._dataset, self._runner.hello.region, 0
        if disclosure == Disclosure.PROTECTED:
            self._is_split_only = False
            self._runner = ShareRunner(*arguments, CUSTODIAN_KEY, model.NOISE_KEY, min_member_count)
        else:
            self._runner = VisitRunner(*arguments, model.NOISE_KEY, min_member_count)

    async def _serve_worker(self, endpoint: Endpoint) -> None:
        connection = await open_connection(
            endpoint, self._context, "worker", AGENT_CHANNEL, CONNECT_TIMEOUT_SECONDS
        )
        try:
            hello = replace(self._runner.hello, can_run_trunk=not self._is_split_only)
            connection.send_message(hello)
            connection.report_transfers(lambda: connection.send_message(messages.Receiving()))
            await self._receive_requests(endpoint, connection)
        finally:
            connection.close()

    async def _receive_requests(self, endpoint: Endpoint, connection: Connection) -> None:
        while True:
            match request := await receive_request(connection):
                case messages.Route(workers):
                    self.connector.set_route(endpoint, workers)
                case messages.Ping(send_time):
                    connection.send_message(messages.Pong(send_time))
                case ModelSnapshot() | ModelDelta():
                    self._receive_model(request)
                case messages.TrialRequest():
                    raise AssertionError("this node has not allowed trials")
                case _:
                    delay_seconds = self._draw_computation_seconds() + self._get_extra_seconds()
                    self._process.call_later(
                        delay_seconds, self._answer_request, connection, request, delay_seconds
                    )

    def _receive_model(self, update: ModelUpdate) -> None:
        self._check_request(update)
        self._runner.receive_model(update)
        is_damaged = self._has_random_failures() and self._random.random() < MODEL_DAMAGE_PROBABILITY
        if is_damaged and (copy := cast(ShareRunner, self._runner).models.find_model(update.digest)):
            vector = self._random.choice([copy.weights, copy.second_moment])
            vector[self._random.randrange(len(vector))] *= 2

    def _draw_computation_seconds(self) -> float:
        is_slow = self._has_random_failures() and self._random.random() < SLOW_COMPUTATION_PROBABILITY
        max_seconds = MAX_SLOW_COMPUTATION_SECONDS if is_slow else MAX_COMPUTATION_SECONDS
        return self._random.uniform(0, max_seconds)

    def _answer_request(
        self,
        connection: Connection,
        request: messages.VisitRequest,
        busy_seconds: float,
    ) -> None:
        self._check_request(request)
        try:
            reply: messages.VisitReply = self._runner.run_request(request)
        except NotFoundError:
            reply = messages.VisitFailed(request.visit)
        if isinstance(reply, messages.FirstReply):
            reply = replace(reply, busy_seconds=busy_seconds)
        self._check_request(reply)
        connection.send_message(reply)
