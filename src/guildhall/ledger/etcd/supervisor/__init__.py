"""Starts, repairs and reconfigures the etcd member of a replica."""
