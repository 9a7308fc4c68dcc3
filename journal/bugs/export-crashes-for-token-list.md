# A model with a list as `eos_token_id` could not be exported

**Found by** the independent tester of other projects' bug reports (a model), with Llama 3.1's configuration.

**Cause.** The export took `pad_token_id`, or else `eos_token_id`, for one valid index. transformers also refuses to save some generation settings that it loads.

**Fix.** The padding token is the first valid one of several candidates. Invalid generation settings are replaced by the defaults with the same start and end tokens.

**Test.** `test_decoder_is_exported_with_any_form_of_special_token`.
