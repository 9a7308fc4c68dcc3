"""The workers that an agent can dial: those of its configuration, and those that routes have named."""

import contextlib
import functools
import logging
import random
from collections.abc import Sequence
from pathlib import Path

from guildhall.config import AgentConfig, Endpoint, Settings, encode_config, load_config
from guildhall.errors import InvalidInputError
from guildhall.formats.versions import CONFIG_FORMAT
from guildhall.system.durable_files import create_directory, write_file_atomically

logger = logging.getLogger(__name__)


class _LearnedWorkers(Settings, frozen=True):
    workers: tuple[Endpoint, ...]


class KnownWorkers:
    """Stores learned workers at path, so that the agent finds them after all configured ones are gone."""

    def __init__(self, configured_workers: Sequence[Endpoint], path: Path) -> None:
        self._configured_workers = configured_workers
        self._path = path
        # The latest address of each worker, by name.
        self._learned_workers: dict[str, Endpoint] = {}
        with contextlib.suppress(InvalidInputError):
            self._learned_workers = {each.name: each for each in load_config(path, _LearnedWorkers).workers}

    def list_workers(self) -> list[Endpoint]:
        return list(dict.fromkeys([*self._configured_workers, *self._learned_workers.values()]))

    def choose_worker(self) -> Endpoint:
        return random.choice(self.list_workers())

    def add_workers(self, route: Sequence[Endpoint]) -> None:
        known_workers = self.list_workers()
        if new_workers := {each.name: each for each in route if each not in known_workers}:
            self._learned_workers |= new_workers
            data = encode_config(_LearnedWorkers(tuple(self._learned_workers.values())), CONFIG_FORMAT)
            try:
                create_directory(self._path.parent, 0o700)
                write_file_atomically(self._path, data)
            except OSError as error:
                logger.warning("cannot store the workers' addresses in %s: %s", self._path, error.strerror)


def get_known_workers(config: AgentConfig) -> KnownWorkers:
    """Return the same object for each session of a node, so that it also works without a writable disk."""
    return _load_known_workers(config.workers, config.data_directory / f"workers-{config.name}.toml")


_load_known_workers = functools.lru_cache(maxsize=1)(KnownWorkers)
