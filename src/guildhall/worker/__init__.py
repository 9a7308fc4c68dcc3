"""The worker role: holds agents' sessions, and visits one shard of the members."""
