"""Execution of a model: eager PyTorch, or compiled machine code."""
