# A confirmation covered a model that the member had not seen

**Found by** the independent client and operator testers (models). The operator changed the model again while a member's prompt was open, and the answer allowed training on the new task.

**Cause.** The request named only the profile version. Each of the two commands also ended both kinds of hold, while showing only what concerned one.

**Fix.** The request names the model's first version and the ledger's epoch, and a change or restore since then gets 409. Both commands are now one function.

**Test.** `tests/api/test_confirmation.py`.

**Cost.** Two optional fields. A program that omits them is not protected.
