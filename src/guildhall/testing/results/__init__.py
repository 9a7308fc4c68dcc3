"""Turns a recorded run into measurements, violations and a report, offline."""
