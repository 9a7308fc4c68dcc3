"""Discounts, settlements, payouts and their explanations, in exact arithmetic."""
