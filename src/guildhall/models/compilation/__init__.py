"""A just-in-time compiler for PyTorch functions of one sample, which runs one sample in each SIMD lane.

capture (with decompositions and lowering) -> stages (with tabulation) -> rewrites ->
codegen (with tiling) -> program.
"""
