# The hashing tokenizer depended on the Python version

**Found by** a model that searched for other uses of the interpreter's Unicode tables.

**Symptom.** For a text of all code points, revisions 1 and 2 gave other words in Python 3.14 than in 3.11. After an upgrade of Python, a text could also have
fewer samples than its index listed, which raised `IndexError`.

**Cause.** Word characters, marks, NFKC and case folding come from the interpreter. Unicode 15.0 to 16.0 added 10,301 characters.

**Fix.** In revision 3, which new cooperatives get, each of those characters is one token. Its words are equal in Python 3.11 and 3.14 for all code points.
Revisions 1 and 2 cannot change, because stored entries were computed with each Python's tokens. An agent rebuilds its index when a text has too few samples.

**Tests.** `test_words_do_not_depend_on_the_unicode_version_of_python` in `tests/data/test_tokenizer.py`, which fails on a Python with further characters, and
`test_index_whose_token_counts_are_from_another_python_version_is_rebuilt`. `tests/known_issues/test_tokenizer_revisions.py` shows that revisions 1 and 2 still differ.

**Cost.** A new cooperative needs agents of 0.4.0, unless it sets an earlier revision.
