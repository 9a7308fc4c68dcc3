"""The control log in etcd: linearizable reads, and the admission and appending of changes."""
