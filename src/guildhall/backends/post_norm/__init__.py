"""Handwritten kernels and passes for encoders like BERT. See journal/pretrained-encoders.md."""
