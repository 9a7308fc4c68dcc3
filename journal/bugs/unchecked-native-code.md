# Native code ran on unchecked shapes and from unchecked files

**Found by** the independent model tester (a model).

**Symptoms.** A worker with an ELECTRA encoder whose embeddings are wider than its layers aborted with `malloc(): invalid size`. A truncated file in
`GUILDHALL_CODE_CACHE` aborted every process that read it, and a flipped bit changed a function's result.

**Cause.** The self-check of the BERT kernels assumed that every mismatch raises, but the kernels receive raw pointers. Cached machine code had no checksum.

**Fix.** The shape of every table, projection and normalization is checked before a kernel is compiled, and another encoder runs without the kernels.
A cached file starts with the code's SHA-256, and is compiled again if that differs. It has a new suffix, so releases can share a directory.

**Tests.** `test_encoder_with_wider_embeddings_never_reaches_a_kernel` and `test_damaged_machine_code_is_compiled_again`.

**Cost.** The first start after an upgrade compiles again.
