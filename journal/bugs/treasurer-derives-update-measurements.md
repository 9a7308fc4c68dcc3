# A treasurer could derive each update's norm and label product

**Found by** the independent testers of recorded histories and of money (models). The third route below was found while fixing theirs.

**Symptom.** The difference of two optimizer states gave each protected update's relative norm to five decimals. In the treasurer's export, `wrong_label_weight` had a correlation above 0.99999 with the zeroed `label_product`.
`GET /standings` served the same running sums as ratios at every version. With a guessed text, these values show whose update used it.

**Cause.** The code listed what to remove, and for which role. Every later column, array and field was therefore readable by default.

**Fix.** `TREASURER_COLUMNS` and `api/visibility.py` list what a treasurer or member may read, and everything else is zero, empty or null. The JSON entries are built from the same columns as the export.

**What remains.** A settlement needs each entry's discount. While a member is discounted, that number follows its running averages in steps of a thousandth.

**Cost.** A treasurer's standings have null ratios and shares, and its entries have `margin_exponent` 0.

**Tests.** `tests/api/test_readable_fields.py` lists every field by role and fails for a new one. `test_treasurer_sees_no_running_average_of_the_updates` reads a real cluster.
