"""The ledger's keys in etcd, and the transactions on them."""
