"""Split models and their flat parameter vectors."""
