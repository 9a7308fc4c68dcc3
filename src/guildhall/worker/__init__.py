"""The worker role: traverses, filters, sums and scores one shard of members."""
