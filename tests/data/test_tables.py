import pyarrow.parquet
import pytest

from guildhall.config import FileSource
from guildhall.data.examples import read_examples
from guildhall.data.index.catalog import Catalog
from guildhall.data.index.report import list_problems
from guildhall.data.sources import open_dataset
from guildhall.errors import InvalidInputError
from tests.support.models import TEXT_SPEC

UUID = "0197a1c2-5d3e-7b10-8f4a-2c9e6b1d7a55"
DELTA_LOG = "_delta_log/00000000000000000001.json"


def write_rows(path, row_count):
    path.parent.mkdir(parents=True, exist_ok=True)
    rows = [{"text": f"{path.stem} {index}", "task": "stars", "label": "1"} for index in range(row_count)]
    pyarrow.parquet.write_table(pyarrow.Table.from_pylist(rows), path)
    return path


def create_marker(path):
    path.parent.mkdir(parents=True, exist_ok=True)
    path.touch()


def open_paths(directory, *paths):
    return open_dataset(FileSource(paths=paths), TEXT_SPEC, directory / "index")


@pytest.fixture
def table(tmp_path):
    """The data files of a table of 100 rows after a deletion of 40."""
    directory = tmp_path / "lake" / "reviews"
    write_rows(directory / "year=2026" / "before.parquet", 100)
    write_rows(directory / "year=2026" / "after.parquet", 60)
    return directory


@pytest.mark.parametrize(
    ("marker", "format_name"),
    [
        (DELTA_LOG, "Delta Lake"),
        (f"metadata/00002-{UUID}.metadata.json", "Iceberg"),
        ("metadata/v3.gz.metadata.json", "Iceberg"),
        (".hoodie/hoodie.properties", "Hudi"),
        ("snapshot/snapshot-2", "Paimon"),
        ("delta_0000002_0000002_0000/000000_0", "Hive"),
        ("base_0000002/_metadata_acid", "Hive"),
        (f"ducklake-{UUID}-delete.parquet", "DuckLake"),
        ("_spark_metadata/0", "Structured Streaming"),
        ("_committed_5127438902", "Databricks"),
    ],
)
def test_table_is_refused_by_the_name_of_its_format(tmp_path, table, marker, format_name):
    create_marker(table / marker)
    with pytest.raises(InvalidInputError, match=f"reviews: refused: .*{format_name}"):
        open_paths(tmp_path, table)


@pytest.mark.parametrize(
    "path",
    ["lake", "lake/reviews/year=2026", "lake/**/*.parquet", "lake/reviews/year=2026/before.parquet", "link"],
)
def test_table_is_refused_through_any_path(tmp_path, table, path):
    create_marker(table / DELTA_LOG)
    (tmp_path / "link").mkdir()
    (tmp_path / "link" / "rows.parquet").symlink_to(table / "year=2026" / "before.parquet")
    with pytest.raises(InvalidInputError, match="Delta Lake"):
        open_paths(tmp_path, tmp_path / path)
    with pytest.raises(InvalidInputError, match="Delta Lake"):
        read_examples(tmp_path / path, TEXT_SPEC)


def test_indexed_rows_of_a_table_are_dropped_and_other_files_remain(tmp_path, table):
    write_rows(table.parent / "export.parquet", 7)
    create_marker(table / "metadata" / "notes.metadata.json")
    assert open_paths(tmp_path, table.parent).sample_count == 167
    create_marker(table / DELTA_LOG)
    assert open_paths(tmp_path, table.parent).sample_count == 7
    (problem,) = list_problems(Catalog((table.parent,), TEXT_SPEC, tmp_path / "index"))
    assert "Delta Lake" in problem
