"""Notifies members through their webhooks. See journal/webhooks.md."""
