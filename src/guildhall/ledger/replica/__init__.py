"""The replica process: its protocol core, reads, repair and storage limits."""
