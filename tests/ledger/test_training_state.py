from guildhall.accounting.control.events import PolicyChanged
from guildhall.accounting.manifest import TrainingPolicy
from guildhall.formats.weights import encode_checkpoint
from guildhall.ledger.training.training_state import load_training_state
from tests.support.replica_set import run_with_replicas


def test_replay_equals_the_uninterrupted_run_at_every_version(tmp_path):
    async def run_scenario(replicas):
        await replicas.commit_steps(11)
        await replicas.metadata.append_change(PolicyChanged(TrainingPolicy(second_moment_rate=0.5)))
        await replicas.commit_steps(7)
        for version in range(19):
            weights, checkpoint = await load_training_state(replicas.client, replicas.head, version)
            assert weights.tobytes() == replicas.chain.weights[version].tobytes()
            assert encode_checkpoint(checkpoint) == encode_checkpoint(replicas.chain.checkpoints[version])

    run_with_replicas(tmp_path, run_scenario)
