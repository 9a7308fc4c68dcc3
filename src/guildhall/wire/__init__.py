"""The messages of each link between processes."""
