"""A bounded cache of validation pools, held-out sets and probes, loaded from the ledger replicas."""

import asyncio
from collections.abc import Awaitable, Callable

from async_lru import alru_cache

from guildhall.accounting.control.state import ControlState
from guildhall.accounting.profiles import PROJECTION_SUFFIX, get_skill_names
from guildhall.data.batch import Batch, decode_batch
from guildhall.dataplane.arena import Arena, Shared
from guildhall.learning.projection import split_probe

MAX_CACHED_ASSETS = 1024
MAX_PRELOADED_PROBES = 64

# Takes the asset's SHA-256 digest. With PROJECTION_SUFFIX, that names a part of a probe.
AssetLoader = Callable[[str], Awaitable[Shared[Batch]]]


def create_asset_loader(get_asset: Callable[[str], Awaitable[bytes]], arena: Arena) -> AssetLoader:
    @alru_cache(MAX_CACHED_ASSETS)
    async def load_asset(sha256: str) -> Shared[Batch]:
        if sha256.endswith(PROJECTION_SUFFIX):
            probe = await load_asset(sha256.removesuffix(PROJECTION_SUFFIX))
            return arena.share_value(split_probe(probe.value).projection)
        return arena.share_value(decode_batch(await get_asset(sha256)))

    return load_asset


async def preload_assets(load_asset: AssetLoader, control: ControlState) -> None:
    """Load what a step that pins control will need. That step repeats and reports any failed load."""
    skills = get_skill_names(
        rule for each in control.members.values() for rule in control.resolve_rules(each)
    )
    probes = [skill.probe for name, skill in control.skills.items() if name in skills]
    digests = [control.validation_set, control.held_out_set, *probes[:MAX_PRELOADED_PROBES]]
    await asyncio.gather(*(load_asset(digest) for digest in digests if digest), return_exceptions=True)
