"""Workloads, fault injection, the simulator and the history checker."""
