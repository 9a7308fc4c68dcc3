"""Rewrites a recorded run as a defective system would have produced it."""

import copy
import functools

import msgspec
import numpy as np
from msgspec.structs import replace

from guildhall.accounting.entries import Status, decode_entries, encode_entries
from guildhall.accounting.export_format import AssetFrame, BalancesFrame, HeaderFrame, StepFrame, read_export
from guildhall.accounting.records import (
    CHECKPOINT_INTERVAL,
    Head,
    compute_sha256,
    decode_record,
    encode_record,
)
from guildhall.accounting.steps.balances import Balances, encode_balances
from guildhall.formats.weights import decode_checkpoint, decode_weights, encode_weights
from guildhall.testing.checks.evidence import Evidence
from guildhall.testing.checks.ledger import ExportedLedger
from guildhall.testing.checks.recomputation import create_step_inputs, list_recorded_entries, recompute_steps
from guildhall.testing.checks.reference_entries import compute_update
from guildhall.testing.results.verification import find_violations


class TamperedRun:
    """A prefix of a run. No client has seen its last step, whose parent has a checkpoint.

    record, entries and weights describe that step. Its hashes, the head and the balances are derived from
    them again, so a defect is found only by a check of its own meaning.
    """

    def __init__(self, run_directory, step=None):
        self.original = Evidence.load(run_directory)
        self.faults = []
        ledger = self.ledger = self.original.ledger
        self.step = step or (ledger.step_count - 1) // CHECKPOINT_INTERVAL * CHECKPOINT_INTERVAL
        frames = [frame for frame in read_export(run_directory.export_file) if isinstance(frame, StepFrame)]
        *self.earlier_frames, last_frame = frames[: self.step + 2]
        self.record = decode_record(last_frame.record)
        self.entries = decode_entries(self.record.entries)
        self.weights = decode_weights(last_frame.weights)
        self.months, self.settlements = list(ledger.months), copy.deepcopy(ledger.settlements)
        begin_time = self.original.earliest_begin_times[self.step]
        # A pending edit may be in the prefix, so it stays in the history with an unknown outcome.
        self.operations = [
            operation if operation.response_time < begin_time else replace(operation, status_code=0)
            for operation in self.original.operations
        ]

    def list_applied_indexes(self):
        return np.flatnonzero(self.entries["status"] == Status.APPLIED)

    def compute_member_update(self, member_index):
        parent = self.earlier_frames[-1]
        weights, second_moment = (
            decode_weights(parent.weights),
            decode_checkpoint(parent.checkpoint).second_moment,
        )
        inputs = create_step_inputs(self.original, self.step, np.float64(weights), np.float64(second_moment))
        entries = list_recorded_entries(self.original, self.step)
        return compute_update(
            inputs, next(entry for entry in entries if entry.row["member_index"] == member_index)
        )

    def list_successes(self, kind):
        return [
            operation
            for operation in self.operations
            if operation.request.kind == kind and operation.is_success
        ]

    def replace_operation(self, operation, **fields):
        self.operations[self.operations.index(operation)] = replace(operation, **fields)

    def replace_last_response(self, kind, **fields):
        operation = self.list_successes(kind)[-1]
        response = msgspec.json.encode(msgspec.json.decode(operation.response) | fields)
        self.replace_operation(operation, response=msgspec.Raw(response))

    def repeat_operation(self, operation, reference):
        """Add a copy of operation, with its response, at the times of reference."""
        times = {"invocation_time": reference.invocation_time, "response_time": reference.response_time}
        self.operations.append(replace(operation, **times))

    def find_violations(self):
        frames, original = self._create_frames(), self.original
        evidence = Evidence(
            original.workload, original.interval, self.operations, self.faults, ExportedLedger(frames)
        )
        steps = [self.step] if len(self.list_applied_indexes()) else []
        return find_violations(evidence, frames, recompute_steps(evidence, frames, steps))

    def _create_frames(self):
        weights = encode_weights(np.float32(self.weights), self.ledger.creation.manifest.parameter_shapes)
        record = replace(
            self.record, entries=encode_entries(self.entries), weights_sha256=compute_sha256(weights)
        )
        steps = [*self.earlier_frames, StepFrame(encode_record(record), weights)]
        entries = (decode_entries(decode_record(frame.record).entries) for frame in steps)
        balances = functools.reduce(Balances.add_entries, entries, Balances.create_empty())
        head = Head(record.model_version, compute_sha256(steps[-1].record), record.control_sequence)
        return [
            HeaderFrame(head, tuple(self.months)),
            *steps,
            *(AssetFrame(*asset) for asset in self.ledger.assets.items()),
            BalancesFrame(encode_balances(balances)),
            *self.settlements,
        ]
