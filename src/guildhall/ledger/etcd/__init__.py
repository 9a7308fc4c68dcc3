"""The etcd client, and the supervision of the etcd member that each replica runs."""
