import pytest
from msgspec.structs import replace

from guildhall.accounting.manifest import Task
from guildhall.data.examples import Example, encode_examples
from guildhall.data.masking import get_mask_token, move_masks
from guildhall.errors import InvalidInputError
from guildhall.learning.carry_over import carry_samples
from guildhall.models.factory import build_model, build_new_model
from guildhall.models.flat import create_inputs
from guildhall.models.options import complete_options
from tests.support.pretrained import write_random_encoder

WORD_INDEX, SPECIAL_INDEX = 126, 127


@pytest.fixture
def stored_spec(tmp_path):
    """Like MPNet's, the vocabulary has the word [MASK] and the special token <mask>."""
    spec = write_random_encoder(tmp_path, "mpnet")
    import tokenizers

    vocabulary = {chr(index): index for index in range(WORD_INDEX)} | {"[MASK]": WORD_INDEX}
    tokenizer = tokenizers.Tokenizer(tokenizers.models.BPE(vocabulary, []))
    tokenizer.add_special_tokens(["<mask>"])
    tokenizer.save(str(tmp_path / "tokenizer.json"))
    return replace(spec, tasks=(*spec.tasks, Task("text", kind="masked-token")))


def encode_text(spec):
    return encode_examples(spec, [Example("parcel", "text", "")])


def test_new_model_masks_and_pools_with_the_special_token(stored_spec):
    spec = complete_options(stored_spec)
    pooling = build_model(spec).module.encoder.pooling
    for batch in encode_text(spec), move_masks(spec, encode_text(spec), 1):
        tokens, mask = create_inputs(batch)
        assert tokens[pooling.select_tokens(tokens, mask, float) > 0].tolist() == [SPECIAL_INDEX]
    assert complete_options(stored_spec, spec.options) == spec
    assert complete_options(stored_spec, stored_spec.options, had_masked_task=False) == spec


def test_stored_model_keeps_its_mask_and_its_probes_do_not_carry_over_to_another(stored_spec):
    assert complete_options(stored_spec, stored_spec.options) == stored_spec
    assert WORD_INDEX in encode_text(stored_spec).tokens
    assert carry_samples(encode_text(stored_spec), stored_spec, complete_options(stored_spec)) is None


def test_mask_outside_the_vocabulary_is_refused(stored_spec):
    with pytest.raises(InvalidInputError, match="mask_token_index=128"):
        get_mask_token(replace(stored_spec, options={"mask_token_index": 128}))


def test_option_selects_the_mask_of_a_tokenizer_without_one(stored_spec, tmp_path):
    path = tmp_path / "tokenizer.json"
    path.write_text(path.read_text().replace("[MASK]", "[A]").replace("<mask>", "<end>"))
    with pytest.raises(InvalidInputError, match="with the option mask_token_index"):
        complete_options(stored_spec)

    spec = complete_options(replace(stored_spec, options={"mask_token_index": SPECIAL_INDEX}))

    assert build_new_model(spec).spec.options["mask_token_index"] == SPECIAL_INDEX
    assert encode_text(spec).tokens[0].tolist().count(SPECIAL_INDEX) == 1


def test_option_that_would_be_ignored_is_refused(stored_spec):
    spec = replace(stored_spec, options={"mask_token_index": SPECIAL_INDEX})
    with pytest.raises(InvalidInputError, match="mask_token_index=127 requires factory='huggingface'"):
        build_new_model(replace(spec, factory="guildhall.models.huggingface:create_lora_model"))
    labelled_spec = replace(spec, tasks=spec.tasks[:-1])
    with pytest.raises(InvalidInputError, match="no effect without a task"):
        complete_options(labelled_spec)
    # A model change may remove the task and keep the option.
    assert complete_options(labelled_spec, spec.options) == labelled_spec


def test_token_that_starts_every_text_is_refused_as_the_mask(stored_spec, tmp_path):
    import tokenizers

    tokenizer = tokenizers.Tokenizer.from_file(str(tmp_path / "tokenizer.json"))
    tokenizer.post_processor = tokenizers.processors.BertProcessing(("\x03", 3), ("\x02", 2))
    tokenizer.save(str(tmp_path / "tokenizer.json"))
    with pytest.raises(InvalidInputError, match="adds to every text"):
        build_new_model(replace(stored_spec, options={"mask_token_index": 2}))


@pytest.mark.xfail(strict=True, reason="a stored model keeps its mask token until a model change")
def test_stored_model_masks_with_the_special_token(stored_spec):
    assert SPECIAL_INDEX in encode_text(stored_spec).tokens
