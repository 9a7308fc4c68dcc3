# A validation pool could lack unlabelled text

**Found by** the developers (models), who had stated it in the manual.

**Symptom.** If the model had a task for unlabelled text and the pool had none, members with such text earned almost nothing. Only the manual warned of it.

**Cause.** Only a model change checked the pool's tasks.

**Fix.** Creating a cooperative and replacing its pool now refuse such a pool too. A pool may still lack a labelled task, because a cooperative can define one only so that its members can exclude it.

**Test.** `test_pool_without_unlabelled_text_is_refused_at_creation_and_replacement` in `tests/integration/test_unlabelled_text.py`.
