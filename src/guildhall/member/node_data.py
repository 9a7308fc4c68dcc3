"""Access to a node's dataset from a process other than its agent."""

import os

from guildhall.config import AgentConfig
from guildhall.data.sources import Dataset, open_dataset
from guildhall.errors import PermissionDeniedError


def open_node_dataset(config: AgentConfig) -> Dataset:
    """Open the dataset through the agent's own index.

    Confirm first that config.model is the cooperative's: another tokenizer would replace that index.
    """
    directory = config.data_directory
    if directory.exists() and (owner_id := directory.stat().st_uid) != os.geteuid():
        raise PermissionDeniedError(
            f"data_directory={directory} belongs to uid={owner_id}; run this command as that user, "
            "so that the agent can read the index"
        )
    return open_dataset(config.data, config.model, directory)
