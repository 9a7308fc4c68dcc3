"""The orchestrator role: plans, reduces and commits steps."""
