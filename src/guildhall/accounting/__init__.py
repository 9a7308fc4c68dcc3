"""Ledger records, balances, settlement and audit. No I/O and no PyTorch."""
