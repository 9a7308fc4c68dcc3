from unittest.mock import Mock

import pytest

from guildhall.client.key_files import create_recovery_key, write_key
from guildhall.errors import ConflictError, UnavailableError
from guildhall.member.keys import rotate_signing_key
from guildhall.member.pinning import create_first_keys
from guildhall.schemas import SigningContext
from tests.member.test_signing import create_context


@pytest.mark.parametrize(("error_type", "expected_count"), [(ConflictError, 0), (UnavailableError, 1)])
def test_refused_rotation_leaves_no_key_that_a_later_signature_would_use(
    tmp_path, error_type, expected_count
):
    context = SigningContext(terms=create_context().terms, probes={}, signed_profile=None)
    recovery_path = write_key(tmp_path, create_recovery_key("test", context.terms.member_id))
    client = Mock(key_directories=[tmp_path], register_keys=Mock(side_effect=error_type("refused")))
    client.get_signing_context.return_value = context
    with pytest.raises(error_type) as raised:
        rotate_signing_key(client, context, recovery_path)
    paths = list(tmp_path.glob("*.signing.key"))
    assert len(paths) == expected_count and all(str(path) in str(raised.value) for path in paths)


def test_first_enrollment_registers_no_key_of_an_earlier_cooperative_with_the_same_name(tmp_path):
    terms = create_context().terms
    earlier_key = create_recovery_key(terms.cooperative, terms.member_id).create_signing_key()
    write_key(tmp_path, earlier_key)
    client, paths = Mock(key_directories=[tmp_path]), []
    client.get_signing_context.return_value = SigningContext(terms=terms, probes={}, signed_profile=None)
    create_first_keys(client, terms.member_id, paths.extend)
    assert len(paths) == 2 and client.register_keys.call_args.args[1].certificate != earlier_key.certificate
