"""What a trial asks about one applied update, and its answer. agent_messages carries both."""

from typing import Annotated

from msgspec import Meta, Struct

from guildhall.accounting.profiles import MAX_RULE_COUNT, Rules, list_total_rules

SKETCH_LENGTH = 8192


class TrialQuery(Struct, frozen=True):
    """Unlike a ClaimedProfile, these rules are never enforced or stored."""

    rules: Rules
    # The encoded samples, by skill.
    probes: dict[str, bytes]
    skill_totals: dict[str, int]
    sketch_seed: Annotated[int, Meta(ge=0)]


class TrialMeasurement(Struct, frozen=True):
    # The first rule that would withhold the update, if any.
    rule_index: Annotated[int, Meta(ge=0)] | None
    # The update's samples that the rules would omit.
    excluded_count: Annotated[int, Meta(ge=0)]
    # Under each max_total_skill_gain rule, if the update would pass.
    skill_gains: Annotated[
        tuple[Annotated[int, Meta(ge=-(1 << 63), le=(1 << 63) - 1)], ...], Meta(max_length=MAX_RULE_COUNT)
    ] = ()
    # SKETCH_LENGTH float32 values: the sketch of what a projection would remove. Empty without a projection.
    # That vector is a combination of the probes' directions, so this discloses one number for each.
    removed_sketch: bytes = b""

    def is_valid(self, query: TrialQuery, row_count: int) -> bool:
        """Within these bounds, a modified node can falsify only its own member's report."""
        return (
            (self.rule_index or 0) < len(query.rules)
            and self.excluded_count <= row_count
            and len(self.skill_gains) in (0, len(list_total_rules(query.rules)))
            and len(self.removed_sketch) in (0, 4 * SKETCH_LENGTH)
        )
