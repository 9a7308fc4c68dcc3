"""The encodings of tensors on the members' links, one per module. No I/O, and no PyTorch.

An encoding is a function of its arguments and a recorded seed, so that a member can repeat it. A decoder
checks the size of received bytes, and raises InvalidInputError. formats.entries.Codec names an entry's.
"""
