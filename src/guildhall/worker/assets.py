"""A bounded cache of validation sets and skill probes, loaded from the ledger replicas."""

from collections.abc import Awaitable, Callable

from async_lru import alru_cache

from guildhall.data.batch import Batch, decode_batch

MAX_CACHED_ASSETS = 1024

# Takes the asset's SHA-256 digest.
AssetLoader = Callable[[str], Awaitable[Batch]]


def create_asset_loader(get_asset: Callable[[str], Awaitable[bytes]]) -> AssetLoader:
    @alru_cache(MAX_CACHED_ASSETS)
    async def load_asset(sha256: str) -> Batch:
        return decode_batch(await get_asset(sha256))

    return load_asset
