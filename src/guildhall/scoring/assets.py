"""A bounded cache of validation pools, held-out sets and probes, loaded from the ledger replicas."""

from collections.abc import Awaitable, Callable

from async_lru import alru_cache

from guildhall.data.batch import Batch, decode_batch
from guildhall.dataplane.arena import Arena, Shared

MAX_CACHED_ASSETS = 1024

# Takes the asset's SHA-256 digest.
AssetLoader = Callable[[str], Awaitable[Shared[Batch]]]


def create_asset_loader(get_asset: Callable[[str], Awaitable[bytes]], arena: Arena) -> AssetLoader:
    @alru_cache(MAX_CACHED_ASSETS)
    async def load_asset(sha256: str) -> Shared[Batch]:
        return arena.share_value(decode_batch(await get_asset(sha256)))

    return load_asset
