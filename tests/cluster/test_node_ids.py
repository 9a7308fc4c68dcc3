from guildhall.cluster.spec import MemberSpec
from guildhall.config import FileSource
from guildhall.schemas import validate_identifier
from guildhall.transport.certificates import Authority


def list_node_ids(member_id):
    return list(MemberSpec(member_id=member_id, nodes=(FileSource(paths=()),) * 11).get_node_sources())


def test_every_valid_member_id_gives_valid_and_distinct_node_ids():
    authority = Authority.create("authority")
    node_ids = []
    for member_id in ["m" * length for length in range(55, 64)]:
        for node_id in list_node_ids(member_id):
            node_ids.append(validate_identifier("node_id", node_id))
            authority.issue_agent_certificate(member_id, node_id)
    assert len(set(node_ids)) == 99


def test_node_id_that_fits_is_not_truncated():
    assert list_node_ids("m" * 56)[0] == "m" * 56 + "-node-0"
