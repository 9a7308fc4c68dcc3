# A tokenizer that was saved with BPE dropout gave random tokens

**Found by** a trial of files as users save them (by a model). Indexes were rebuilt again and again, and entries failed verification.

**Fix.** The tokenizer's dropout is turned off, like its padding and truncation, so the tokens are those of inference. Its digest is unchanged, so an existing cooperative needs no model change.
Unigram's sampling is not read from `tokenizer.json`; a test notices if that changes. The check against `vocabulary_size` now uses the largest index, because a vocabulary may have gaps.

**Tests.** `test_tokenizer_that_was_saved_with_sampling_gives_its_deterministic_tokens`.
