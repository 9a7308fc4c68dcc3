"""Files whose bytes also have an innocent reading. See docs/data.md."""

import numpy as np
import pytest

from tests.data.test_file_dataset import open_files
from tests.data.test_task_files import SPEC, list_results, write_file


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the same bytes are a file without a last blank line"
)
def test_conll_sentence_that_is_cut_between_two_lines_is_left_out(tmp_path):
    assert "Take folic" not in list_results(write_file(tmp_path / "a.conll", "Take O\nfolic B-drug\n"))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the reader does not identify languages")
def test_headerless_table_of_unrelated_phrases_is_refused(tmp_path):
    path = write_file(tmp_path / "a.tsv", "Where does it hurt?\tIn my left knee.\n")
    assert "Where does it hurt?" not in list_results(path)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the same bytes are unlabelled text with a note"
)
def test_exclusion_covers_rows_whose_target_is_in_an_unknown_column(tmp_path):
    dataset = open_files(write_file(tmp_path / "a.csv", "text,icd\nFever,a\n"), spec=SPEC)
    assert not len(dataset.read_batch(np.arange(1), excluded_tasks=[2]))
