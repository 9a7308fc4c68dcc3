"""Whether two processes, or a process and the ledger, have the same model code."""

from typing import Protocol

from msgspec import UnsetType

from guildhall.accounting.manifest import PRECISE_OUTPUT_TOLERANCE, ReferenceOutput, is_same_output

# Release 0.4.0 recorded only this prefix of precise_output, without the values of training mode.
EVALUATION_VALUE_COUNT = 35


class CodeIdentity(Protocol):
    """Implemented by FlatModel, Manifest and Hello. Releases before 0.4.0 stated no precise_output."""

    @property
    def reference_output(self) -> ReferenceOutput: ...

    @property
    def precise_output(self) -> ReferenceOutput | UnsetType: ...


def find_code_mismatch(actual: CodeIdentity, expected: CodeIdentity) -> str | None:
    """Return why actual must be refused, or None. expected describes the cooperative's model."""
    if not is_same_output(actual.reference_output, expected.reference_output):
        return "reference_output differs from the cooperative's: install the same model code"
    if (
        actual.precise_output
        and expected.precise_output
        and not _is_same_precise_output(actual.precise_output, expected.precise_output)
    ):
        return (
            "precise_output, which covers the model's float64 outputs, gradient and dropout, differs from "
            "the cooperative's: install the same model code, and the same config.json of a pretrained model"
        )
    return None


def _is_same_precise_output(actual: ReferenceOutput, expected: ReferenceOutput) -> bool:
    if len(expected) == EVALUATION_VALUE_COUNT:
        actual = actual[:EVALUATION_VALUE_COUNT]
    return is_same_output(actual, expected, PRECISE_OUTPUT_TOLERANCE)
