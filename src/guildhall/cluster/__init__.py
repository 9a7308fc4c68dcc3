"""Configuration, credentials and process management for a cluster."""
