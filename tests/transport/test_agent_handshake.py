import shutil
from unittest.mock import AsyncMock, Mock

import pytest

from guildhall.errors import InvalidInputError
from guildhall.transport import agent_handshake
from tests.support.coroutines import run_async


@run_async
async def test_agent_parses_its_credentials_again_only_when_they_change(link, monkeypatch):
    async def get_context():
        await agent_handshake.connect_to_worker(link.endpoint, tls, Mock())
        return open_connection.call_args.args[1]

    monkeypatch.setattr(agent_handshake, "open_connection", open_connection := AsyncMock(return_value=Mock()))
    tls, _ = link.certificates.create_agent_tls("clinic", "archive")
    renewed_tls, _ = link.certificates.create_agent_tls("clinic", "renewed")
    context = await get_context()
    assert await get_context() is context

    shutil.copy(renewed_tls.certificate_file, tls.certificate_file)
    shutil.copy(renewed_tls.key_file, tls.key_file)
    assert await get_context() is not context

    tls.key_file.unlink()
    with pytest.raises(InvalidInputError, match="cannot load"):
        await get_context()
