"""Requests to running etcd members."""
