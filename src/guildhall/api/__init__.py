"""The API server role: the HTTP interface and the dashboard."""
