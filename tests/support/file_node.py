"""A node's configuration and files, and a mock worker that records what the node's agent process sends."""

import asyncio
import contextlib
import dataclasses
import itertools
import socket
import threading
import time

import msgspec
import numpy as np
import uvloop
from msgspec.structs import replace

from guildhall.accounting.control.enforced_profiles import ClaimedProfile
from guildhall.accounting.manifest import Task
from guildhall.config import AgentConfig, Endpoint, FileSource, encode_config
from guildhall.data.examples import Example
from guildhall.formats.versions import CONFIG_FORMAT
from guildhall.models.factory import build_model
from guildhall.system.durable_files import write_file_atomically
from guildhall.transport.agent_handshake import AGENT_CHANNEL
from guildhall.transport.connection import serve_connections
from guildhall.transport.tls import create_tls_context
from guildhall.wire.agent_messages import (
    MESSAGE_VERSION,
    ForwardRequest,
    MessageFromAgent,
    Route,
    VisitIdentity,
    VisitKey,
)
from tests.support.certificates import CertificateFactory
from tests.support.members import run_agent_process
from tests.support.models import create_small_spec
from tests.support.waiting import is_listening, wait_until

# A reply has the label of each sample, so a label identifies a group of rows.
SPEC = replace(create_small_spec(), tasks=(Task("group", tuple(map(str, range(256)))),))
VISIT_SAMPLE_COUNT = 64


def create_examples(label, row_count=10):
    return [Example(f"row {index} of group {label}", "group", str(label)) for index in range(row_count)]


class FileNode:
    def __init__(self, directory):
        self.certificates = CertificateFactory(directory / "certificates")
        self.config_path = directory / "agent.toml"
        self.log_path = directory / "agent.log"
        self.config = AgentConfig(
            name="archive",
            tls=self.certificates.create_agent_tls("clinic", "archive")[0],
            workers=(),
            model=SPEC,
            data=FileSource(paths=()),
            data_directory=directory / "index",
            disclosure="members",
            min_member_count=1,
        )

    def save_config(self, paths=None, **fields):
        if paths is not None:
            fields["data"] = FileSource(paths=tuple(paths))
        self.config = replace(self.config, **fields)
        write_file_atomically(self.config_path, encode_config(self.config, CONFIG_FORMAT))

    def run_agent(self):
        return run_agent_process(self.config_path, self.log_path)


class RecordingWorker:
    """Visits each connected agent continuously."""

    def __init__(self, endpoint):
        self.endpoint = endpoint
        self.route = (endpoint,)
        self.all_workers = ()
        self.hellos = []
        # The time.monotonic before each request, and the labels of its reply.
        self._visits = []
        model = build_model(SPEC)
        self._weights = model.initial_weights[: model.encoder_parameter_count].data

    def get_labels(self, start_time):
        """Return the labels of the visits that were requested after start_time."""
        return {label for send_time, labels in self._visits if send_time > start_time for label in labels}

    def wait_for_labels(self, expected):
        start_time, expected = time.monotonic(), set(expected)
        wait_until(lambda: self.get_labels(start_time) >= expected)

    async def serve_agent(self, connection):
        self.hellos.append(hello := await connection.receive_message())
        route = None
        for step in itertools.count():
            if route != self.route:
                connection.send_message(
                    Route(route := self.route, all_workers=self.all_workers, message_version=MESSAGE_VERSION)
                )
            if hello.sample_count:
                key, send_time = VisitKey(VisitIdentity(0, step), 0), time.monotonic()
                start = step * VISIT_SAMPLE_COUNT
                connection.send_message(
                    ForwardRequest(key, 0, 0, 0, start, VISIT_SAMPLE_COUNT, ClaimedProfile(), self._weights)
                )
                reply = await connection.receive_message()
                self._visits.append((send_time, set(np.frombuffer(reply.labels, np.int32).tolist())))
            await asyncio.sleep(0.02)


@contextlib.contextmanager
def run_recording_worker(certificates, name="worker-0"):
    context = create_tls_context(certificates.create_service_tls(name, "worker"), is_server=True)
    channels = {
        "agent": dataclasses.replace(AGENT_CHANNEL, decoder=msgspec.msgpack.Decoder(MessageFromAgent))
    }
    with socket.socket() as reserved, contextlib.closing(uvloop.new_event_loop()) as loop:
        # This keeps other processes from being assigned the port, and still lets the worker listen on it.
        reserved.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        reserved.bind(("127.0.0.1", 0))
        host, port = reserved.getsockname()
        worker = RecordingWorker(Endpoint(name=name, host=host, port=port))
        task = loop.create_task(serve_connections(host, port, context, channels, worker.serve_agent))
        thread = threading.Thread(target=loop.run_until_complete, args=[asyncio.wait([task])])
        thread.start()
        try:
            wait_until(lambda: is_listening(worker.endpoint))
            yield worker
        finally:
            loop.call_soon_threadsafe(task.cancel)
            thread.join()
