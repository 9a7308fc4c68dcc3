# An export cut long texts and divided words differently

**Found by** the independent tester of other projects' bug reports (a model). `pipeline("ner")` found 3 of 8 names in a note of 88 tokens, missed names beside punctuation with a BPE tokenizer, and joined `[UNK]` to the entity before it. `SentenceTransformer` cut long texts too.

**Cause.** The stock pipelines truncate at `model_max_length`, and without WordPiece begin a word only at a space. The product divides a text into passages and samples, and has its own definition of a word. The exported tokenizer named no `unk_token`.

**Fix.** An export carries the division (`splitting_guildhall.py`), three pipelines and two modules for sentence-transformers. Without `trust_remote_code=True` they fail instead of falling back. The classifier refuses an undivided long input. The tokenizer names its special tokens, but only those that are added tokens, because naming another changes the tokenization.

**What failed.** With `tokenizer_class` alone, transformers 5 rebuilt the tokenizer of a Qwen2 model with that type's own rules, and a probability fell to 56% of its value. An `auto_map` entry prevents that. Dividing inside the model cannot work, because passages are cut in the text and not in the tokens. `stride` gives other windows and no word boundaries.

**Still open.** A stock pipeline that is built from a loaded tagger has its own words, and a causal model reads its whole input. See `tests/known_issues/test_exports.py`.

**Test.** `tests/models/test_export_predictions.py`, with WordPiece, BPE and Unigram tokenizers. It also compares the copied division with the readers on 60 seeded texts.
