# transformers 4 lost an export's `rope_theta`

**Found by** the independent tester of libraries (a model). A token with the probability 0.0900 got 0.0002, and no tokenizer loaded.

**Cause.** transformers 5 saves `rope_parameters` and the class `TokenizersBackend`. Version 4 ignores the first and refuses the second.

**Fix.** `models/export_settings.py` also writes the earlier keys, and a class name that both know. Small random BERT, ModernBERT, Llama 3, GPT-NeoX, Qwen2 and Gemma 3 models then gave the classes, entities, embeddings and next tokens of `model predict` under 4.57.6 and 5.27.1. Copying all keys of the base model was rejected, because they include its labels and remote classes.

**Test.** `test_configuration_has_the_keys_that_transformers_4_reads`. The tests do not install transformers 4.
