# One long label froze every API server

**Found by** the independent tester of access control (a model).

**Symptom.** A member registered a skill whose one label had 500,000 combining marks. The API server answered nothing for
minutes, the client's retry froze the next server, and no other member could save a veto.

**Cause.** Labels, tasks and texts were normalized with NFKC. CPython orders adjacent marks with an insertion sort while it
holds the GIL. A label had no length limit. A text is divided into passages, but those grow with `sequence_length`, and the
comparison with sets of release 0.1.0 normalizes whole texts.

**Fix.** A task or label that is over 1,024 characters longer than the model's longest name is unknown, before any
normalization or parsing. `normalize_text` sorts long runs of marks itself, and returns exactly the NFKC form. Refusing
such texts was rejected, because it would change the samples of stored indexes.

The other requests of a member needed no change. Their bodies have at most 64 KiB, a profile has at most 32 rules, and
their strings are only compared with known names or matched with a bounded pattern.

**Test.** `tests/data/test_normalization.py` checks what reaches the insertion sort, and compares 2,000 random texts with NFKC.

**Cost.** One more regular expression search per non-ASCII text. Tokens and formats are unchanged. The slowest 8 MB text
that was tried takes 5 s of CPU time, on a thread that lets other requests run.
