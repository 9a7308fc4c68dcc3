import pytest

from guildhall.errors import InvalidInputError
from guildhall.models.disclosure import check_disclosure
from guildhall.models.factory import build_model
from tests.support.models import STANDIN_SPEC, create_small_spec, create_variant_spec

SETTINGS = ("allow_token_activations", "allow_embedding_gradients")


@pytest.mark.parametrize(
    "spec", [STANDIN_SPEC, create_small_spec(feed_forward_width=8192), create_variant_spec("frozen_encoder")]
)
def test_pooled_model_with_frozen_embeddings_is_accepted(spec):
    assert check_disclosure(build_model(spec), **dict.fromkeys(SETTINGS, False)) is None


@pytest.mark.parametrize(
    ("spec", "setting"),
    [
        (create_small_spec(cut="token"), "allow_token_activations"),
        (create_variant_spec("concatenated_tokens"), "allow_token_activations"),
        (create_variant_spec("trainable_embedding"), "allow_embedding_gradients"),
        (create_variant_spec("parameter_lookup"), "allow_embedding_gradients"),
    ],
)
def test_disclosing_model_requires_its_setting(spec, setting):
    check_disclosure(build_model(spec), **{name: name == setting for name in SETTINGS})
    with pytest.raises(InvalidInputError, match=f"{setting}=true"):
        check_disclosure(build_model(spec), **{name: name != setting for name in SETTINGS})
