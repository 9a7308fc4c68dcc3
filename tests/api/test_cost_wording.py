from guildhall.accounting.pay.breakdown import Cost
from guildhall.accounting.pay.sample_losses import LossCause
from guildhall.api.cost_wording import describe_cost


def test_advice_on_excluded_rows_is_to_replace_them():
    """Removing them gains nothing while the member's quota follows its size."""
    advice = describe_cost(Cost(LossCause("excluded_tasks", "excluded_tasks"), 1, 1), None).advice
    assert advice.startswith("Replace those rows") and "your quota can shrink" in advice
