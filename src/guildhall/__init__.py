"""Cooperative model training with member vetoes, exact credit and a replicated ledger."""
