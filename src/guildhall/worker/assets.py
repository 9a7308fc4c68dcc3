"""A bounded cache of validation sets and skill probes, loaded from the ledger replicas."""

from collections.abc import Awaitable, Callable, Iterable

from async_lru import alru_cache

from guildhall.accounting.control import ControlState
from guildhall.accounting.profiles import Rule, get_skill_names

MAX_CACHED_ASSETS = 1024


class AssetCache:
    def __init__(self, get_asset: Callable[[str], Awaitable[bytes]]) -> None:
        @alru_cache(MAX_CACHED_ASSETS)
        async def load_asset(sha256: str) -> bytes:
            return await get_asset(sha256)

        self.load_asset = load_asset

    async def load_probes(self, control: ControlState, rules: Iterable[Rule]) -> dict[str, bytes]:
        """Return the encoded probe of each skill that rules name."""
        return {name: await self.load_asset(control.skills[name].probe) for name in get_skill_names(rules)}
