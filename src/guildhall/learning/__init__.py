"""Planner, traversal passes, update rule, filter and scoring. No I/O."""
