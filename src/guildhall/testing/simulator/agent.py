"""An agent for the simulated model. It follows routes with the production Connector."""

import ssl
from collections.abc import Sequence

import numpy as np

from guildhall.agent.connector import Connector
from guildhall.config import Endpoint
from guildhall.formats.wire import agent_messages as messages
from guildhall.testing.simulator import model
from guildhall.transport.agent_handshake import AGENT_CHANNEL, receive_request
from guildhall.transport.connection import Connection, open_connection

CONNECT_TIMEOUT_SECONDS = 5.0


class SimulatedAgent:
    def __init__(self, workers: Sequence[Endpoint], context: ssl.SSLContext, can_exclude: bool) -> None:
        """An agent without can_exclude ignores excluded_tasks, as those of release 0.1.0 do."""
        self._can_exclude = can_exclude
        self.connector = Connector(workers, self._serve_worker)
        self._context = context

    async def _serve_worker(self, endpoint: Endpoint) -> None:
        connection = await open_connection(
            endpoint, self._context, "worker", AGENT_CHANNEL, CONNECT_TIMEOUT_SECONDS
        )
        try:
            connection.send_message(
                messages.Hello(model.MODEL_DIGEST, model.SAMPLES_PER_NODE, model.DATASET_DIGEST)
            )
            await self._answer_requests(endpoint, connection)
        finally:
            connection.close()

    async def _answer_requests(self, endpoint: Endpoint, connection: Connection) -> None:
        features = np.zeros(0)
        while True:
            match request := await receive_request(connection):
                case messages.Route(workers):
                    self.connector.set_route(endpoint, workers)
                case messages.Ping(send_time):
                    connection.send_message(messages.Pong(send_time))
                case messages.ForwardRequest(visit):
                    features, labels = model.get_samples(
                        request.node_index, request.sample_start, request.sample_count
                    )
                    tasks = model.get_tasks(request.sample_start, request.sample_count)
                    is_kept = ~np.isin(tasks, request.excluded_tasks if self._can_exclude else ())
                    features = features[is_kept]
                    activations = features * np.frombuffer(request.encoder_weights, np.float32)
                    connection.send_message(
                        messages.ForwardReply(
                            visit, activations.ravel().data, tasks[is_kept].data, labels[is_kept].data
                        )
                    )
                case messages.BackwardRequest(visit, cut_gradient):
                    gradient = (
                        np.frombuffer(cut_gradient, np.float32).reshape(features.shape) * features
                    ).sum(0)
                    connection.send_message(messages.BackwardReply(visit, gradient.data))
