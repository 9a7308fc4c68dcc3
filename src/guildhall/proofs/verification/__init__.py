"""The clients of signed checkpoints: a member's verification, and an auditor that follows the ledger."""
