"""Epoch numbering across restores.

A ledger restored from a backup runs on a new etcd cluster, whose revisions start again at 1. The restore
advances the epoch to a generation of its own, so revisions are comparable exactly within one generation, and
no two restores share an epoch.
"""

EPOCHS_PER_GENERATION = 10**9
_MAX_GENERATION_OFFSET = 1 << 24


def get_generation(epoch: int) -> int:
    """Return a number that identifies the latest restore before epoch, or 0 if there was none."""
    return epoch // EPOCHS_PER_GENERATION


def get_restored_epoch(epoch: int) -> int:
    """Return the first epoch of the generation after that of epoch."""
    return (get_generation(epoch) + 1) * EPOCHS_PER_GENERATION


def derive_unique_epoch(restored_epoch: int, timestamp: int, ledger_id: int) -> int:
    """Return the first epoch of a restored ledger that first starts at the Unix time timestamp.

    A backup does not record its earlier restores, so the clock orders them, and the new epoch fences their
    processes. If the clock is behind restored_epoch, the random ledger_id keeps the generation unique.
    """
    min_generation = get_generation(restored_epoch)
    if timestamp >= min_generation:
        return timestamp * EPOCHS_PER_GENERATION
    return (min_generation + ledger_id % _MAX_GENERATION_OFFSET) * EPOCHS_PER_GENERATION
