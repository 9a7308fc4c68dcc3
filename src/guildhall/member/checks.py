"""The results that a preflight and an entry verification report."""

from typing import Literal

from msgspec import Struct


class Check(Struct, frozen=True):
    name: str
    status: Literal["ok", "warning", "failed", "skipped"]
    detail: str


def create_check(name: str, is_ok: bool, detail: str) -> Check:
    return Check(name, "ok" if is_ok else "failed", detail)
