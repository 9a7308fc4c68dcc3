"""The invariants of step records, and the state that a prefix of them implies."""
