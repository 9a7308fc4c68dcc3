"""Small real clusters for process-level tests."""

import contextlib

from msgspec.structs import replace

from guildhall.accounting.manifest import TrainingPolicy
from guildhall.cluster.host import DEFAULT_AGENT_ENTRY_POINT
from guildhall.cluster.local import LocalCluster
from guildhall.cluster.spec import SyntheticValidation, create_synthetic_spec
from guildhall.errors import UnavailableError
from tests.support.waiting import wait_until


def create_test_spec(member_count=4, nodes_per_member=2, overrides=None, **fields):
    """Return a ClusterSpec that needs little CPU time and never converges. fields replace the spec's."""
    overrides = dict(overrides or {})
    overrides["orchestrator"] = {"min_step_interval_seconds": 0.1} | overrides.get("orchestrator", {})
    fields.setdefault("validation", SyntheticValidation(sample_count=128))
    fields["policy"] = replace(fields.get("policy", TrainingPolicy(max_quota=32)), pause_on_convergence=False)
    return create_synthetic_spec(member_count, nodes_per_member, overrides=overrides, **fields)


@contextlib.contextmanager
def run_cluster(directory, spec=None, run_agent=DEFAULT_AGENT_ENTRY_POINT, main_module="guildhall"):
    """Yield a started LocalCluster in the empty directory. Prints the services' logs if the block raises."""
    with LocalCluster.create(directory, spec or create_test_spec()) as cluster:
        try:
            cluster.start(run_agent=run_agent, main_module=main_module)
            yield cluster
        except BaseException:
            for name in cluster.list_names():
                if cluster.get_role(name) != "agent":
                    print(f"--- {cluster.get_log_path(name)}\n{cluster.read_log_tail(name)}")
            raise


def wait_for_status(cluster, predicate=lambda status: True, timeout_seconds=180):
    """Return the first API status that satisfies predicate, tolerating unavailability until then."""

    def get_matching_status():
        with contextlib.suppress(UnavailableError):
            status = client.get_status()
            return status if predicate(status) else None

    with cluster.create_client("auditor") as client:
        return wait_until(get_matching_status, timeout_seconds)


def wait_for_steps(cluster, step_count, timeout_seconds=180):
    """Wait until step_count more steps have committed, and return the model version."""
    version = wait_for_status(cluster, timeout_seconds=timeout_seconds).model_version + step_count
    return wait_for_status(
        cluster, lambda status: status.model_version >= version, timeout_seconds
    ).model_version
