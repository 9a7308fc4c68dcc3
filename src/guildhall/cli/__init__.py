"""Command-line interface. Commands parse arguments and call the library."""
