"""Stored and wire formats, each with its own version."""
