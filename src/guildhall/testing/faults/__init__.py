"""Fault injection for local clusters. None of it needs privileges or code in the production roles."""
