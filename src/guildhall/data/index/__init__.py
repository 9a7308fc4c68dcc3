"""The append-only index that maps a sample index to its position in a node's files.

A row's text is divided into passages, and a passage's tokens into samples. A block is a range of a few
rows, the unit that a visit reads. A segment is the blocks of one chunk, the unit that a process indexes.
Samples are numbered in the order in which their segments were committed, so every earlier state of the
dataset is a prefix of the current one. Any change of a file other than an append begins a new generation
of the index. See journal/dataset-index.md.
"""
