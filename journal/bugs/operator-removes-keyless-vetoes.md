# The unmodified operator could remove the vetoes of a member without keys

**Found by** the review of release 0.5.0's promises (a model). It affected every upgraded member until it ran `key create`.

**Symptom.** The operator issued a token for the member and removed its rules, or registered keys of its own, which the member's nodes then adopted.

**Cause.** Without keys, the service treated all of a member's tokens alike.

**Fix.** A token records its origin: a new one if the operator issues it, and its issuer's if the member does. A member without keys records the origin of the tokens that made its rules.
Only that origin can relax or confirm them, or register the first keys while the member has an unrevoked node. Edits from two origins leave none that can, so the operator gains nothing by adding a rule.
All earlier tokens and rules share one origin, so an upgrade changes nothing for them.

**Rejected.** Refusing only tokens that were issued after the rule fails against a token that the operator issued in advance. Requiring keys for every relaxation would break programs that follow the manual.

**What remains.** No service can tell a member from an operator that kept a copy of the member's own token. Only keys protect against that, and the warning now says so.
A member without nodes can be given the operator's keys, as after a claim that its keys are lost.

**Cost.** A member that has rules, no keys and only a reissued token must revoke and restore its nodes once. Two events and the member's state have a new field.

**Test.** `test_operator_cannot_remove_the_veto_of_a_member_without_keys` and the test after it.
