"""Which updates of a sum have as many members beside them as their min_member_count demands.

An update counts toward a demand only if a word that is decoded from the sum could as well be its own. So it
must train the encoder if the demanding update does, and a discount must leave it at least half as large.
"""

import bisect
from collections.abc import Collection, Mapping
from typing import NamedTuple

from guildhall.accounting.control.state import ControlState
from guildhall.accounting.profiles import Rules, list_projected_rules
from guildhall.formats.entries import DISCOUNT_SCALE

MAX_SCALE_RATIO = 2


class MemberDemand(NamedTuple):
    min_member_count: int = 1
    discount: int = 0
    # False if a projection has zeroed the encoder's part of the gradient.
    trains_encoder: bool = True


def trains_encoder(control: ControlState, member_id: str, rules: Rules) -> bool:
    """See DirectionBuilder.create_direction."""
    keys = (control.get_skill_key(member_id, rule.skill) for rule in list_projected_rules(rules))
    return not any(control.skills[key].labels for key in keys)


def find_unmet_demands(
    demands: Mapping[int, MemberDemand], included_demands: Collection[MemberDemand] = ()
) -> set[int]:
    """Return the fewest keys of demands that a sum must omit. It has included_demands in any case."""
    unmet_indexes: set[int] = set()
    while any(demand.min_member_count > 1 for demand in demands.values()):
        present = (*demands.values(), *included_demands)
        all_scales = sorted(DISCOUNT_SCALE - each.discount for each in present)
        encoder_scales = sorted(DISCOUNT_SCALE - each.discount for each in present if each.trains_encoder)
        met_demands = {}
        for index, demand in demands.items():
            scales = encoder_scales if demand.trains_encoder else all_scales
            min_scale = (DISCOUNT_SCALE - demand.discount) / MAX_SCALE_RATIO
            if len(scales) - bisect.bisect_left(scales, min_scale) >= demand.min_member_count:
                met_demands[index] = demand
        if len(met_demands) == len(demands):
            break
        unmet_indexes |= demands.keys() - met_demands.keys()
        demands = met_demands
    return unmet_indexes
