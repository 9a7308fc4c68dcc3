"""The replicated ledger: step stores for payloads, and etcd as the commit point."""
