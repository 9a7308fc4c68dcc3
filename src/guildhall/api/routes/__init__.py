"""Request handlers, one module per OpenAPI tag. Their docstrings are the OpenAPI descriptions."""
