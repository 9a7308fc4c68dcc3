# The operator can act for a member, and one veto can withhold a step

**Found by** the independent reader of the documents (a model). Both cases are open.

**The operator's tokens.** `test_operator_cannot_remove_a_members_veto` issues a member's token as the operator and removes a veto with it. Three designs were examined, and none was built.

- Refusing to issue a token while the member has a valid one changes nothing, because the operator can revoke that token first. It must be able to, for a leaked token.
- Letting an operator's token only restrict the profile leaves a member whose token is lost or expired unable to relax a rule or request a payout. The operator also sees the first token at admission.
- Requiring a node certificate for a relaxation fails because the operator issues enrollment tokens, and its service holds the authority's key.

A fix needs a key that the member creates and its own agents trust, with agents that refuse a profile without its signature. That is a new protocol and a new duty for every member.
Until then, a member sees every profile version, and its nodes' consent stays in their own configuration, which no token changes.

**The minimum group.** If a veto leaves fewer than the minimum, applying the remaining updates would release a sum that their nodes did not consent to release.
Applying the vetoed update would ignore the veto. A step cannot avoid both and still pay the others, so it withholds them. `test_veto_leaves_the_other_members_updates_applied` shows that.
