"""Datasets, tokenizers and the synthetic generator."""
