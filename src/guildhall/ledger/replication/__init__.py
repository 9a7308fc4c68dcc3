"""The client side of the step stores: requests, transfers, quorum writes and hedged reads."""
