"""Ledger records, balances, settlement and audit. No PyTorch; only export and payment files are read."""
