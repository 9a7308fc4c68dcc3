# Dependencies had no bounds where the code relies on their internals

**Found by** a review of the libraries (by a model).

| Library | Bounds | Reason |
| --- | --- | --- |
| uvicorn | 0.36 to 1.0 | The server extends its HTTP protocol class. |
| aiohttp | 3.14 | The etcd gateway reorders the connector's private pool. |
| cffi | 2 | The compiler imports `_cffi_backend`. |
| transformers, PEFT, tokenizers | 5.3 to 5, 0.21 to 0.22, 0.22 to 0.23 | Their weights, adapter names and tokens enter the model digest. |
| huggingface-hub | 1.20 to 2 | Release 1.3 did not resume a download after a closed connection. |

`tests/models` and `tests/api/test_server.py` ran with the lowest versions of uvicorn and the Hugging Face libraries. That showed that transformers 5.3 lets `_attn_implementation` in `config.json`
override the caller's argument, so loading now passes both names.
