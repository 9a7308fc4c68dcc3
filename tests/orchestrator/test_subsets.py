from types import SimpleNamespace

from guildhall.accounting.manifest import TrainingPolicy
from guildhall.accounting.records import ScoringSubset
from guildhall.orchestrator.subsets import SubsetQueue


def test_subsets_are_used_in_order_and_only_for_their_validation_set_and_method():
    queue, first, second = SubsetQueue(), ScoringSubset((0,), (1.0,)), ScoringSubset((1,), (1.0,))

    def take_subset(validation_set="old", scoring="sampled"):
        return queue.take_subset(
            SimpleNamespace(validation_set=validation_set, policy=TrainingPolicy(scoring=scoring))
        )

    assert take_subset() is None
    queue.add_subset("old", first)
    queue.add_subset("old", second)
    assert take_subset(scoring="direct") is None
    assert take_subset("new") is None
    assert [take_subset() for _ in range(3)] == [first, second, second]
    queue.add_subset("new", None)
    assert take_subset("new") is None
