# The unmodified operator could remove the vetoes of a member without keys

**Found by** the review of release 0.5.0's promises (a model). It affected every upgraded member until it ran `key create`.

**Symptom.** The operator issued a token for the member and removed its rules, or registered keys of its own, which the member's nodes then adopted.

**Cause.** Without keys, the service treated all of a member's tokens alike.

**Fix.** A token records its origin: a new one if the operator issues it, and its issuer's if the member does. A member without keys records the origin of the tokens that made its rules.
Only that origin can relax or confirm them, or register the first keys while the member has an unrevoked node. Edits from two origins leave none that can, so the operator gains nothing by adding a rule.
All earlier tokens and rules share one origin, so an upgrade changes nothing for them.

**What failed.** The first version checked only a member that already had rules, and only the request that registers keys. The independent tester of this fix (a model) registered the operator's keys before the first rule, and also after revoking the nodes, which adopted them once the member had restored them.
The developer (a model) then found two more routes: any first signature registers its keys, even on an edit that only adds a rule, and the operator's token could make the first rule itself.
While a member has an unrevoked node, a first signature now needs a token that descends from no request of the operator. `node renew` with an enrollment token refuses a node that has seen no keys if its member has some, until they are pinned.

**Rejected.** Refusing only tokens that were issued after the rule fails against a token that the operator issued in advance. Requiring keys for every relaxation would break programs that follow the manual.

**What remains.** No service can tell a member from an operator that kept a copy of the member's own token. Only keys protect against that, and the warning now says so.
A member without nodes can be given the operator's keys, as after a claim that its keys are lost. The operator can bring that about by revoking the nodes. The rules can then be removed, but no node trains until the member has pinned those keys or enrolled a node, both of which print them.

**Cost.** A member that has nodes, no keys and only a token that the operator has issued must revoke, pin and restore its nodes once. Two events and the member's state have a new field.

**Test.** `test_operator_cannot_remove_the_veto_of_a_member_without_keys` and the two tests after it, and `test_restored_node_adopts_no_keys_that_it_has_never_seen`.
