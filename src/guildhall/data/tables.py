"""Recognizes table formats whose data files keep deleted, replaced or uncommitted rows."""

import glob
from pathlib import Path

# By format, patterns of which one matches in the root directory of such a table.
TABLE_MARKERS = {
    "Delta Lake": ("_delta_log",),
    "Apache Iceberg": ("metadata/[v0-9]*.metadata.json*",),
    "Apache Hudi": (".hoodie",),
    "Apache Paimon": ("snapshot/snapshot-[0-9]*",),
    "Hive transactional": ("delta_[0-9][0-9][0-9][0-9][0-9][0-9][0-9]_[0-9]*", "base_[0-9]*/_metadata_acid"),
    "DuckLake": ("ducklake-*-*-*-*-*.parquet",),
    "Spark Structured Streaming": ("_spark_metadata",),
    "Databricks transactional": ("_committed_[0-9]*",),
}
# Keys in the metadata of a Parquet file, which identify it even if the table's own metadata is elsewhere.
TABLE_FOOTER_KEYS = {
    b"iceberg.schema": "Apache Iceberg",
    b"hoodie_min_record_key": "Apache Hudi",
    b"hoodie_bloom_filter_type_code": "Apache Hudi",
    b"org.apache.hudi.bloomfilter": "Apache Hudi",
}


class TableFinder:
    """Examines each directory once, so an instance serves one listing."""

    def __init__(self) -> None:
        self._problems: dict[Path, str | None] = {}

    def find_problem(self, file: Path) -> str | None:
        """Return why file is refused, if it or the target of its symbolic link is at any depth in a table."""
        return self._check_directory(file.parent.resolve()) or self._check_directory(file.resolve().parent)

    def _check_directory(self, directory: Path) -> str | None:
        if directory not in self._problems:
            outer_problem = self._check_directory(directory.parent) if directory.name else None
            self._problems[directory] = outer_problem or _describe_table(directory)
        return self._problems[directory]


def _describe_table(directory: Path) -> str | None:
    for format_name, patterns in TABLE_MARKERS.items():
        for pattern in patterns:
            if marker := next(glob.iglob(pattern, root_dir=directory), None):
                return (
                    f"{directory}: refused: {marker} shows that this is a table in {format_name} format, "
                    "whose files can hold deleted rows; export its current rows to another directory"
                )
    return None
