# Another account could not read an export's weights, and the adapter queried the hub

**Found by** the independent first user (a model).

**Cause.** The safetensors library writes mode 0600, and PEFT looks a directory without a tokenizer up on the hub.

**Fix.** The weights get the mode of `model.toml`, and `adapter/` gets the tokenizer.

**Test.** `test_files_name_the_special_tokens_and_have_one_mode`.
