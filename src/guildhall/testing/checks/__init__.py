"""Independent verification of a recorded run. Uses none of the update, filter, scoring or settlement code."""
