"""How tensors move: through shared memory within a host, by a collective between hosts, and to the ledger."""
