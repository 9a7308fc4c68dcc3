import random

import msgspec
import pyarrow.csv
import pyarrow.parquet
from msgspec.structs import replace

from guildhall.cluster.spec import MemberSpec
from guildhall.config import FileSource
from tests.support.cluster import run_cluster, wait_for_steps
from tests.support.models import TEXT_SPEC, create_small_spec
from tests.support.replay import RecordedRun
from tests.support.training import create_training_spec, wait_for_entry, wait_for_members
from tests.support.waiting import wait_until

ADJECTIVES = {"negative": ["awful", "broken", "slow"], "positive": ["great", "sturdy", "quick"]}


def write_reviews(path, row_count):
    generator = random.Random(path.name)
    rows = [
        {
            "text": f"Order {index} was {'very ' * (index % 3)}{generator.choice(ADJECTIVES[label])}",
            "task": "sentiment",
            "label": label,
        }
        for index, label in enumerate(generator.choices(list(ADJECTIVES), k=row_count))
    ]
    if path.suffix == ".jsonl":
        path.write_bytes(msgspec.json.Encoder().encode_lines(rows))
    else:
        write_table = pyarrow.csv.write_csv if path.suffix == ".csv" else pyarrow.parquet.write_table
        write_table(pyarrow.Table.from_pylist(rows), path)
    return FileSource(paths=(path,))


def test_cluster_trains_on_files_and_follows_a_changed_file(tmp_path):
    members = tuple(
        MemberSpec(
            member_id=extension,
            nodes=(write_reviews(tmp_path / f"reviews.{extension}", 100),),
            disclosure="members",
        )
        for extension in ("jsonl", "csv", "parquet")
    )
    spec = create_training_spec(
        len(members),
        model=replace(TEXT_SPEC, options=create_small_spec().options),
        members=members,
        validation=write_reviews(tmp_path / "validation.jsonl", 64),
        skills=(),
    )
    with run_cluster(tmp_path / "cluster", spec) as cluster, cluster.create_client("auditor") as client:
        wait_for_members(cluster)
        wait_for_steps(cluster, 60)
        run = RecordedRun(cluster, spec)
        assert run.steps[-1].validation_loss < run.steps[0].validation_loss / 2
        run.verify_steps()

        write_reviews(tmp_path / "reviews.jsonl", 150)
        wait_until(lambda: client.get_member("jsonl").sample_count == 150, timeout_seconds=180)
        assert wait_for_entry(cluster, "jsonl", start_step=wait_for_steps(cluster, 1)).status == "applied"
