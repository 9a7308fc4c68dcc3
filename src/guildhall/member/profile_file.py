"""A draft of a value profile as a commented TOML file."""

import re
import stat
from collections.abc import Sequence
from pathlib import Path
from typing import Annotated

import msgspec
import tomlkit

from guildhall.accounting.manifest import Identifier
from guildhall.accounting.profiles import RequestedRules
from guildhall.config import Settings, load_config
from guildhall.errors import ConflictError, InvalidInputError
from guildhall.formats.versions import PROFILE_FILE_FORMAT
from guildhall.system.durable_files import open_private_descriptor, write_file_atomically

MAX_FILE_BYTES = 1 << 16

_TEMPLATE = """\
# A Guildhall value profile. If any rule rejects an update, the whole update is withheld and earns nothing.
# Estimate the cost with `guildhall profile preview`, then submit the file with `guildhall profile apply`.
member_id = "{member_id}"

# The version that this file edits. `profile apply` advances it, and refuses the file after another edit.
base_version = {base_version}

# For a profile without rules, delete every [[rules]] table and uncomment the next line.
# rules = []
{rules}
# Find the sentence that you mean, and remove the leading "# " from its [[rules]] line and the lines below.
# Tasks: {task_names}
# A skill is a set of examples, its probe. See `guildhall skill list` and `guildhall skill register`.

# "Do not train on our examples of this task." Most members mean this.
# Your nodes omit them, and your other examples earn as before. Those may still help the task indirectly.
# [[rules]]
# type = "exclude_task"
# task = "task-name"

# "Taken together, our updates must not make the model better at this."
# Also covers indirect help, as far as the probe measures it. It can cost more than half of your pay.
# [[rules]]
# type = "max_total_skill_gain"
# skill = "skill-name"
# limit = 0.0

# "Remove from each of our updates what makes the model better at this."
# Keeps most of your pay, and needs your signing key. `guildhall profile leakage` shows what it still teaches.
# [[rules]]
# type = "max_skill_gain"
# skill = "skill-name"
# limit = 0.0
# is_projected = true

# "Not one of our updates may make the model better at this."
# Most useful updates help every skill a little, so limit 0 can cost nearly all of your pay.
# [[rules]]
# type = "max_skill_gain"
# skill = "skill-name"
# limit = 0.0

# "Not one of our updates may make the model worse at this." Only for a skill that you registered.
# [[rules]]
# type = "max_skill_loss"
# skill = "skill-name"
# limit = 0.0

# "Not one of our updates may change the model by more than this." limit is an L2 norm.
# [[rules]]
# type = "max_update_norm"
# limit = 0.05

# "Stop using our data." Your nodes are not visited, and you earn nothing.
# [[rules]]
# type = "deny_all"
"""


class ProfileDraft(Settings, frozen=True, kw_only=True):
    """No field has a default, so an empty or incomplete file never means a profile without rules."""

    member_id: Identifier
    base_version: Annotated[int, msgspec.Meta(ge=0)]
    rules: RequestedRules


def read_draft(path: Path) -> ProfileDraft:
    """Raises InvalidInputError that names the file, and the line or key."""
    if (size := path.stat().st_size) > MAX_FILE_BYTES:
        raise InvalidInputError(f"{path}: has {size} bytes; a profile file may have {MAX_FILE_BYTES}")
    try:
        return load_config(path, ProfileDraft, PROFILE_FILE_FORMAT)
    except RecursionError as error:
        raise InvalidInputError(f"{path}: arrays or tables are nested too deeply") from error
    except InvalidInputError as error:
        raise InvalidInputError(
            f"{error}. A profile is UTF-8 TOML, with ASCII quotes and spaces, that has member_id, "
            "base_version, and either one [[rules]] table per rule or `rules = []`"
        ) from error


def write_draft(path: Path, draft: ProfileDraft, task_names: Sequence[str] = ()) -> None:
    """Create path, which lists task_names. Raises ConflictError instead of replacing a file."""
    rules = "".join(f"\n[[rules]]\n{msgspec.toml.encode(rule).decode()}" for rule in draft.rules)
    text = _TEMPLATE.format(
        member_id=draft.member_id, base_version=draft.base_version, rules=rules, task_names=list(task_names)
    )
    try:
        with open(path, "x", encoding="utf-8", opener=open_private_descriptor) as file:
            file.write(text)
    except FileExistsError as error:
        raise ConflictError(f"{path} already exists; choose another file name") from error


def update_base_version(path: Path, version: int) -> None:
    """Set base_version in the file, preserving its comments, layout and permissions."""
    # read_draft accepts a lone carriage return as a line ending, and tomlkit does not.
    document = tomlkit.parse(re.sub(r"\r(?!\n)", "\n", path.read_bytes().decode("utf-8-sig")))
    document["base_version"] = version
    write_file_atomically(path.resolve(), document.as_string().encode(), stat.S_IMODE(path.stat().st_mode))
