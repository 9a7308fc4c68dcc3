# A statement called a skill an excluded task

**Found by** the independent first user (a model).

**Cause.** A skill's rule omits the task of the same name, and the statement listed the name even without such a task.

**Fix.** It lists a skill only if the model of those steps has that task.

**Test.** `test_skill_is_named_as_an_excluded_task_only_if_a_task_has_its_name`.
