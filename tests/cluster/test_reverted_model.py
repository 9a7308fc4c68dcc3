from msgspec.structs import replace

from guildhall.accounting.control.state import apply_events
from guildhall.accounting.records import Head, compute_sha256, decode_record
from guildhall.cluster import genesis
from guildhall.cluster.model_change import ModelChange
from guildhall.cluster.spec import ClusterSpec, SkillSpec, SyntheticProbe, SyntheticValidation
from guildhall.data.batch import encode_batch
from guildhall.formats.weights import encode_weights
from guildhall.models.factory import build_model
from tests.support.models import create_small_spec


def test_reverted_model_has_its_earlier_probe_again():
    """A node refuses a second probe of a skill for one model."""
    skill = SkillSpec(name="risk", probe=SyntheticProbe(seed=7, task_index=0, sample_count=16))
    spec = ClusterSpec(
        model=create_small_spec(), validation=SyntheticValidation(sample_count=64), skills=(skill,)
    )
    created = genesis.create_genesis(spec, {}, ())
    control = apply_events(None, decode_record(created.payload.record).events)
    assets, digests = {compute_sha256(data): data for data in created.assets}, [control.skills["risk"].probe]
    for model in replace(spec.model, sequence_length=spec.model.sequence_length - 2), spec.model:
        previous = build_model(control.manifest.model)
        weights = encode_weights(previous.initial_weights, previous.parameter_shapes)
        change = ModelChange(replace(spec, model=model), control.manifest)
        plan = change._compute_plan(
            Head(len(digests), "", 0), control, weights, {"risk": assets[digests[-1]]}
        )
        assets |= {genesis.hash_batch(probe): encode_batch(probe) for probe in plan.probes}
        control = plan.control
        digests.append(control.skills["risk"].probe)
    assert digests[0] == digests[2] != digests[1]
