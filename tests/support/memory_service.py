"""The endpoints that an auditor uses, over a MemoryLedger and the production signer."""

import asyncio
import contextlib
from types import SimpleNamespace
from unittest import mock

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from guildhall.accounting.records import GENESIS_STEP
from guildhall.api import checkpoint_signer
from guildhall.api.routes import proofs
from guildhall.ledger.export import stream_export
from guildhall.ledger.keyspace.write_guard import WriteGuard
from tests.support.memory_ledger import MemoryLedger

SERVICE_KEY = Ed25519PrivateKey.generate()


class MemoryService:
    """Has the methods of Client that CheckpointAuditor calls. run_coroutine runs those of ledger."""

    def __init__(self, run_coroutine):
        self.run_coroutine = run_coroutine
        self.export_sizes = []
        self.connect_ledger(MemoryLedger())

    def connect_ledger(self, ledger):
        self.ledger = ledger
        self.signer = checkpoint_signer.CheckpointSigner(ledger, SERVICE_KEY)

    def commit_steps(self, step_count):
        for _ in range(step_count):
            self.run_coroutine(self.ledger.commit_step())

    def sign_checkpoint(self):
        return self._call_handler(proofs.sign_checkpoint)

    def get_latest_checkpoint(self):
        return self._call_handler(proofs.get_latest_checkpoint)

    def list_checkpoints(self, start_sequence=0):
        return self._call_handler(proofs.list_checkpoints, start_sequence)

    def cosign_checkpoint(self, sequence, cosignature):
        return self._call_handler(proofs.cosign_checkpoint, sequence, cosignature)

    def download_export(self, path, weights_from, start_step):
        async def write_export():
            first_step = GENESIS_STEP if start_step is None else start_step
            with path.open("wb") as file:
                async for chunk in stream_export(self.ledger, weights_from, start_step=first_step):
                    file.write(chunk)

        self.run_coroutine(write_export())
        self.export_sizes.append(path.stat().st_size)

    def _call_handler(self, handler, *arguments):
        context = SimpleNamespace(
            services=SimpleNamespace(signer=self.signer),
            view=self.run_coroutine(self.ledger.metadata.read_view()),
            ledger=self.ledger,
            guard=WriteGuard((), ()),
            caller=SimpleNamespace(token_sha256="00" * 32),
        )
        return self.run_coroutine(handler(context, *arguments))


@contextlib.contextmanager
def run_memory_service():
    intervals = {"MIN_INTERVAL_SECONDS": 0, "MIN_INTERVAL_SECONDS_PER_MEMBER": 0}
    with asyncio.Runner() as runner, mock.patch.multiple(checkpoint_signer, **intervals):
        yield MemoryService(runner.run)
