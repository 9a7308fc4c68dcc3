"""The transactions of a month: its pay rules, end, adjustments, settlement and payouts."""
