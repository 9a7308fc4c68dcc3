import zlib

import numpy as np

from guildhall.formats.entries import ENTRY_DTYPE, create_entries, decode_entries, encode_entries


def test_table_of_version_3_decodes_without_noise():
    entries = create_entries(3)
    entries["score"], entries["is_protected"] = [5, 6, 7], [1, 0, 1]
    names = ENTRY_DTYPE.names[: ENTRY_DTYPE.names.index("is_protected") + 1]
    data = b"GHE\x03" + zlib.compress(b"".join(entries[name].tobytes() for name in names))

    assert np.array_equal(decode_entries(data), entries)


def test_noise_nonce_keeps_its_trailing_zero_bytes():
    entries = create_entries(2)
    entries["has_noise"][1], entries["noise_nonce"][1, :4] = 1, [1, 2, 3, 4]

    assert np.array_equal(decode_entries(encode_entries(entries)), entries)
