"""The offline verification of an export."""
