"""Signed checkpoints, with which a member verifies what the service shows it. See docs/audit.md."""
