"""Keeps the SampleInspector across epochs, because a new one does not recognize earlier samples. No I/O."""

from guildhall.accounting.records import Head
from guildhall.learning.duplicates import MAX_REVERTED_STEPS
from guildhall.learning.inspection import SampleInspector


class InspectorCache:
    def __init__(self) -> None:
        self._inspector: SampleInspector | None = None
        self._unused_inspector: SampleInspector | None = None
        self._head: Head | None = None
        # The model version after the latest step whose sketches the inspector has.
        self._inspected_version = 0

    def start_epoch(self, head: Head) -> SampleInspector:
        """Return the inspector for an epoch that continues from head. It has no sample of an aborted step.

        A head that record_commit did not report results from another leader, a restore or a model change.
        The samples' ages or the class means would then be wrong, so the inspector is replaced.
        """
        aborted_count = self._inspected_version - head.model_version
        if self._inspector and head == self._head and aborted_count <= MAX_REVERTED_STEPS:
            self._inspector.revert_steps(aborted_count)
        else:
            self._inspector, self._unused_inspector = self._unused_inspector or SampleInspector(), None
        self._head = head
        self._inspected_version = head.model_version
        return self._inspector

    def prepare_epoch(self, head: Head) -> None:
        """Shorten the first step of an epoch that may continue from another leader's head."""
        if head != self._head and not self._unused_inspector:
            self._unused_inspector = SampleInspector()
            self._unused_inspector.allocate_memory()

    def record_inspection(self, step: int) -> None:
        self._inspected_version = step + 1

    def record_commit(self, head: Head) -> None:
        self._head = head
