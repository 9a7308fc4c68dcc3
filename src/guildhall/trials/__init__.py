"""Measures draft rules on applied updates, outside the steps. See journal/trials.md."""
