"""Runs a workload's clients against a cluster, and records what they observe."""
