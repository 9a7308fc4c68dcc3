"""The ledger's contents and rules. No PyTorch; only export and payment files are read.

The modules at this level define what is stored, and users import them. The packages replay and verify it.
"""
