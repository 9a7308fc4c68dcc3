"""A host's scoring service: one queue of model evaluations, which all of its scorer processes serve."""
