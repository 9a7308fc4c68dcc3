"""Division of a long text's tokens into samples."""

from guildhall.system.slices import split_range


def count_parts(token_count: int, max_length: int) -> int:
    return -(-token_count // max_length) or 1


def split_tokens(tokens: list[int], max_length: int) -> list[list[int]]:
    """Return parts of nearly equal length, because a short remainder would say nothing about its label."""
    part_count = count_parts(len(tokens), max_length)
    return [tokens[part] for part in split_range(0, len(tokens), part_count)]
