"""The wording of a held-out loss, which is not measured for every version."""


def describe_loss(loss: float, version: int, measured_version: int | None) -> str:
    """measured_version is None in the response of an earlier release."""
    suffix = "" if measured_version in (None, version) else f" at version {measured_version}"
    return f"validation loss {loss:.4f}{suffix}"
