# A removed member kept downloading every new model version

**Found by** the independent tester of the clients (a model).

**Symptom.** A removed member renewed its token and downloaded consecutive later versions. Their difference is the sum of updates that nodes had agreed to disclose only to members.

**Cause.** The downloads checked the token's role, and a former member keeps its token for its payouts.

**Fix.** A former member gets the weights and the optimizer state of a version only if it has an entry in the step before or after it. That still lets it verify its own entries, and needs no stored time of departure.

**Test.** `test_former_member_downloads_only_the_versions_of_its_own_steps`.
