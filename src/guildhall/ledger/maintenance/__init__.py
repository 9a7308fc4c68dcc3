"""The operator's procedures on whole ledgers: initialization, backup and restore."""
