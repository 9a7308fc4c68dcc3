"""The agent role: runs the encoder on one node's private data."""
