"""Runs a whole cluster in one thread, on virtual time, with faults drawn from a seed."""
