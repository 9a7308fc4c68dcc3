"""See the dashboard's limits in README.md."""

import pytest

from tests.api.test_dashboard_probe_files import read_upload  # noqa: F401
from tests.support.chromium import requires_chromium

pytestmark = requires_chromium


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="each line of the cell could also be a row")
def test_cell_with_a_comma_on_each_line_is_uploaded(read_upload):  # noqa: F811
    upload = read_upload("a.csv", 'text,label\r\n"Dear Sir,\nthank you, goodbye",low\r\nplain,high\r\n')
    assert "could be rows" not in upload.get("error", "")
