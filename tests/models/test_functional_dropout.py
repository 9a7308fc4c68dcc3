import torch
from msgspec.structs import replace

from guildhall.models.factory import build_model
from guildhall.models.options import complete_options
from tests.support.pretrained import write_random_encoder


def test_only_a_new_model_turns_functional_dropout_off(tmp_path):
    stored_options = {"pretrained_dropout": False, "adapted_layer_count": 3}
    spec = write_random_encoder(tmp_path, "xlm")
    new, stored = (
        complete_options(replace(spec, options={}), each) for each in (spec.options, stored_options)
    )

    assert (new, stored.options) == (spec, stored_options)
    # Members recompute a stored model's past visits, so its dropout must not change.
    assert build_model(new).dropped_value_count == 0 < build_model(stored).dropped_value_count


def test_unpadded_batch_gets_a_mask_in_evaluations_but_not_in_visits(tmp_path):
    model, masks = build_model(write_random_encoder(tmp_path, "xlm")), []
    encoder = model.module.encoder
    encoder.backbone.register_forward_pre_hook(
        lambda _layer, _inputs, options: masks.append(options["attention_mask"]), with_kwargs=True
    )
    for is_training in True, False:
        encoder.train(is_training)(torch.arange(32)[None], None)

    # Releases before 0.4.0 passed none, and their visits must still reproduce.
    assert masks[0] is None and masks[1].all()
