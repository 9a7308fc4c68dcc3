"""Lists what each role can read from every endpoint and export, and compares that with readable_fields.txt.

After adding a field, check it against the table in docs/privacy.md. Then update the list with
`python -m tests.api.test_readable_fields`.
"""

import dataclasses
from collections import defaultdict
from pathlib import Path

import numpy as np
from msgspec import inspect

from guildhall import schemas
from guildhall.accounting import export_format
from guildhall.accounting.entries import ENTRY_DTYPE, TREASURER_COLUMNS, redact_entries
from guildhall.accounting.records import StepRecord
from guildhall.api import visibility
from guildhall.api.app import OPERATIONS
from guildhall.formats.weights import Checkpoint
from guildhall.schemas.pay_schemas import Standing

LIST_PATH = Path(__file__).with_name("readable_fields.txt")
ROLE_LETTERS = {"operator": "O", "treasurer": "T", "auditor": "A", "member": "M", "enrollment": "E"}
ALLOWLISTS = {
    ("treasurer", schemas.Entry): visibility.TREASURER_ENTRY_FIELDS,
    ("treasurer", Standing): visibility.TREASURER_STANDING_FIELDS,
    ("member", Standing): visibility.MEMBER_STANDING_FIELDS,
    # test_access.py shows that a credit export has no event.
    ("treasurer", export_format.HeaderFrame): {"head", "months"},
}
CREDIT_FRAMES = (
    export_format.HeaderFrame,
    export_format.MembersFrame,
    export_format.EntriesFrame,
    export_format.BalancesFrame,
    export_format.SettlementFrame,
)
# These responses hold tensors of one kind: the parameters of a model, or tokenized samples.
TENSOR_PATHS = (
    "/v1/models/{version}/weights",
    "/v1/skills/{name}/probe",
    "/v1/validation-set",
    "/v1/held-out-set",
)


def list_fields(type_info, role):
    """Yield (type name, field name) for every field that role can reach from type_info."""
    if isinstance(type_info, inspect.StructType | inspect.DataclassType | inspect.NamedTupleType):
        allowlist = ALLOWLISTS.get((role, type_info.cls))
        type_name = f"{type_info.cls.__module__.removeprefix('guildhall.')}.{type_info.cls.__name__}"
        for field in type_info.fields:
            if allowlist is None or field.name in allowlist:
                yield type_name, field.name
                yield from list_fields(field.type, role)
        return
    children = [*getattr(type_info, "types", ()), *getattr(type_info, "item_types", ())]
    children += [getattr(type_info, name, None) for name in ("type", "item_type", "value_type")]
    for child in filter(None, children):
        yield from list_fields(child, role)


def list_export_fields(role):
    is_inspector = role in visibility.INSPECTORS
    for frame_type in (export_format.Frame, StepRecord) if is_inspector else CREDIT_FRAMES:
        yield from list_fields(inspect.type_info(frame_type), role)
    entries = np.frombuffer(b"\x01" * ENTRY_DTYPE.itemsize, ENTRY_DTYPE)
    visible = entries if is_inspector else redact_entries(entries)
    yield from (("entry columns", name) for name in ENTRY_DTYPE.names if visible[name].any())


def list_checkpoint_arrays(role):
    checkpoint = Checkpoint(**{field.name: np.ones(1) for field in dataclasses.fields(Checkpoint)})
    arrays = vars(visibility.select_checkpoint_arrays(checkpoint, role))
    return [("checkpoint arrays", name) for name, array in arrays.items() if array.size]


def list_result_fields(operation, role):
    if operation.path == "/v1/export":
        return list_export_fields(role)
    if operation.path == "/v1/models/{version}/optimizer-state":
        return list_checkpoint_arrays(role)
    if operation.path in TENSOR_PATHS:
        return [("tensors", operation.path)]
    type_info = inspect.type_info(operation.result_type)
    assert not isinstance(type_info, inspect.BytesType | inspect.CustomType), f"{operation.path} is opaque"
    return list_fields(type_info, role)


def format_readable_fields():
    """Return a line for each endpoint with its first result type, and for each type and set of roles."""
    lines, letters_by_field = [], defaultdict(str)
    for role, letter in ROLE_LETTERS.items():
        operations = [operation for operation in OPERATIONS if role in operation.roles]
        for field in {field for operation in operations for field in list_result_fields(operation, role)}:
            letters_by_field[field] += letter
    for operation in OPERATIONS:
        letters = "".join(letter for role, letter in ROLE_LETTERS.items() if role in operation.roles)
        type_name, _ = next(iter(list_result_fields(operation, operation.roles[0])), ("no fields", ""))
        lines.append(f"{operation.method} {operation.path} [{letters}]: {type_name}")
    names_by_group = defaultdict(list)
    for (type_name, field_name), letters in sorted(letters_by_field.items()):
        names_by_group[type_name, letters].append(field_name)
    lines += (f"{name} [{letters}]: {' '.join(names)}" for (name, letters), names in names_by_group.items())
    return sorted(lines)


def test_no_role_can_read_an_unlisted_field():
    assert format_readable_fields() == LIST_PATH.read_text().splitlines(), __doc__


def test_treasurer_reads_no_column_that_measures_an_update():
    measurements = {"fingerprint", "measurement", "update_norm", "trunk_norm", "skill_gains", "label_product"}
    measurements |= {"label_weight", "wrong_label_weight", "agreement_count", "recency", "margin_exponent"}
    assert measurements < set(ENTRY_DTYPE.names)
    assert not measurements & {name for group, name in list_export_fields("treasurer") if "columns" in group}
    assert set(TREASURER_COLUMNS) < set(ENTRY_DTYPE.names)


if __name__ == "__main__":
    LIST_PATH.write_text("".join(f"{line}\n" for line in format_readable_fields()))
