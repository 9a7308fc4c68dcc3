"""A workload file, and the cooperative, agents and processes that it describes."""
