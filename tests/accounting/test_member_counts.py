import itertools
import random

from guildhall.accounting.steps.member_counts import MemberDemand, find_unmet_demands


def is_demand_met(demand, present):
    peers = [each for each in present if each.trains_encoder or not demand.trains_encoder]
    peers = [each for each in peers if 2 * (1000 - each.discount) >= 1000 - demand.discount]
    return len(peers) >= demand.min_member_count


def test_sum_has_every_update_that_any_valid_sum_could_have():
    generator, omission_count = random.Random(0), 0

    def draw_demand():
        discount = generator.choice([0, 0, 0, 400, 501, 800, 990])
        return MemberDemand(generator.randint(1, 4), discount, generator.random() < 0.7)

    for _ in range(300):
        demands = {index: draw_demand() for index in range(generator.randrange(7))}
        included = [draw_demand() for _ in range(generator.randrange(3))]
        expected = set(demands)
        for size in range(len(demands) + 1):
            for indexes in itertools.combinations(demands, size):
                present = [demands[index] for index in indexes] + included
                if all(is_demand_met(demands[index], present) for index in indexes):
                    expected -= set(indexes)
        assert find_unmet_demands(demands, included) == expected
        assert all(demands[index].min_member_count > 1 for index in expected)
        omission_count += len(expected)
    assert omission_count > 100


def test_members_with_the_same_rule_or_discount_count_for_each_other():
    for demand in MemberDemand(3, 990), MemberDemand(3, trains_encoder=False):
        assert not find_unmet_demands(dict.fromkeys(range(3), demand))
        assert find_unmet_demands({0: MemberDemand(3)}, [demand, demand]) == {0}
