"""Runs every command of docs/tutorial.md."""

import contextlib
import csv

from guildhall.cluster.local import LocalCluster
from guildhall.errors import GuildhallError
from tests.support.docs import REPOSITORY_DIRECTORY, DocumentRunner


def test_tutorial_leads_from_csv_files_to_an_audited_payout(tmp_path):
    replacements = {"examples/": f"{REPOSITORY_DIRECTORY}/examples/", "/tmp/tutorial": tmp_path}
    runner = DocumentRunner("docs/tutorial.md", tmp_path, replacements)
    try:
        output = "".join(map(runner.run_section, runner.remaining_headings))
    finally:
        with contextlib.suppress(GuildhallError):
            LocalCluster(tmp_path / "cluster").stop()

    with (tmp_path / "payments.csv").open(encoding="utf-8-sig") as file:
        amounts = {row["member_id"]: int(row["amount_cents"]) for row in csv.DictReader(file)}
    assert set(amounts) == {"bookshop", "grocer", "outfitter"}
    assert sum(amounts.values()) == 900_000
    assert '"label":"delivery"' in output
    assert "your profile excludes their task" in output
    assert "No violation found" in output
