"""Framed messages and remote procedure calls over mutual TLS."""
