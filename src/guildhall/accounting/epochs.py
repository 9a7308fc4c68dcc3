"""Epoch numbering across restores.

A ledger restored from a backup runs on a new etcd cluster, whose revisions start again at 1. The restore
advances the epoch to the next generation, so revisions are comparable exactly within one generation.
"""

EPOCHS_PER_GENERATION = 10**9


def get_generation(epoch: int) -> int:
    """Return the number of restores that precede epoch."""
    return epoch // EPOCHS_PER_GENERATION


def get_restored_epoch(epoch: int) -> int:
    """Return the first epoch of the generation after that of epoch."""
    return (get_generation(epoch) + 1) * EPOCHS_PER_GENERATION
