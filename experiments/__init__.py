"""Measurements of training without a cluster. See README.md."""
