"""A just-in-time compiler for PyTorch functions of one sample, which runs one sample in each SIMD lane.

capture (with substitutions, decompositions and lowering) -> stages (with tabulation and tail) ->
rewrites (with layout) -> codegen (with tiling) -> program.
"""
