"""The file in which a node keeps the profile that it enforces."""

import logging
from pathlib import Path

from guildhall.accounting.control.enforced_profiles import EnforcedProfile
from guildhall.config import AgentConfig, Settings, load_config
from guildhall.errors import InvalidInputError

logger = logging.getLogger(__name__)


class StoredProfile(Settings, frozen=True):
    enforced: EnforcedProfile
    # The configured profile from which enforced descends. Pinning another one discards enforced.
    pinned: EnforcedProfile | None = None


def get_profile_path(config: AgentConfig) -> Path:
    return config.data_directory / f"profile-{config.name}.toml"


def load_enforced_profile(path: Path, pinned: EnforcedProfile | None) -> EnforcedProfile | None:
    """Return the profile that is stored at path, or else pinned."""
    if not path.exists():
        return pinned
    try:
        stored = load_config(path, StoredProfile)
    except InvalidInputError as error:
        logger.warning("the stored profile is unreadable, so the configured one applies: %s", error)
        return pinned
    return stored.enforced if pinned in (None, stored.pinned) else pinned
