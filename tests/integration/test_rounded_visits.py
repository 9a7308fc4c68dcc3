"""A member and the reference repeat split visits in either codec. Other tests cover the local ones."""

from unittest import mock

from msgspec.structs import replace

from guildhall.codecs.int8 import Int8Codec
from guildhall.config import AgentConfig, load_config
from guildhall.member import recomputation
from guildhall.member.verification import verify_entry
from tests.support.cluster import run_cluster
from tests.support.members import get_failures
from tests.support.replay import RecordedRun
from tests.support.training import create_training_spec, wait_for_entry

MEMBER_ID = "member-000"


def shift_boundaries(shift):
    """Make the member round some gradient elements differently from its node, as another processor does."""
    encode_vector = Int8Codec.encode_vector

    def encode_shifted_vector(codec, vector, seed, *bias):
        # Only a gradient is encoded with a bias.
        return encode_vector(codec, vector, seed, *(value + shift for value in bias))

    return mock.patch.object(Int8Codec, "encode_vector", encode_shifted_vector)


def test_split_visits_are_recorded_and_repeated_in_either_codec(tmp_path):
    spec = create_training_spec(2)
    with (
        run_cluster(tmp_path, spec, "tests.support.interceptors:run_split_only_agent") as cluster,
        cluster.create_client("operator") as client,
    ):

        def wait_for_codec(codec):
            return wait_for_entry(
                cluster, MEMBER_ID, lambda entry: entry.path and entry.path[0].codec == codec
            )

        steps = [wait_for_codec("int8_split").step]
        client.set_policy(
            replace(spec.policy, visit_codec="float32"), client.get_cooperative().policy_version
        )
        steps.append(wait_for_codec("float32").step)
        run = RecordedRun(cluster, spec)
        configs = [load_config(cluster.get_config_path(f"{MEMBER_ID}-node-0"), AgentConfig)]
        with cluster.create_client(MEMBER_ID) as member:

            def list_failures(step):
                return get_failures(verify_entry(member, MEMBER_ID, step, configs))

            assert not any(map(list_failures, steps))
            with shift_boundaries(0.05):
                assert list(list_failures(steps[0])) == ["fingerprint"]
                with mock.patch.object(recomputation, "BOUNDARY_MARGIN", 0.1):
                    assert not list_failures(steps[0])

    run.verify_steps(steps)
