# Gaps in member keys and proofs

An independent review of the first version read the code, and ran it against a modified service and mocks. No release had these bugs.

**A program that only added a rule signed the removal of others.** The client sends an edit unsigned, and signs after a 403, which was meant to protect the documented pattern of reading the profile and appending a rule.
A service could omit a rule from the read, answer 403, and show the true rules in the signing context. The edit then looked like a relaxation, and the client signed it. The client now remembers the profile that it last returned,
and refuses to sign if the context has other rules for that version. Never signing by default would have broken every program that relaxes a profile.
Test: `test_service_that_hides_a_rule_gets_no_signature_from_a_program_that_adds_one`.

**`proof verify` accepted a relaxation without a signature.** It compared the rules with the service's signature, and never with the member's. A service could send a consenting node the signed rules, and record weaker ones, against which
`entry verify` then passed. Only an auditor noticed. The command now checks every version since the member's latest signature, at one request per version.
Test: `test_relaxation_without_a_signature_is_reported`.

**Totals could be exchanged or discarded unnoticed.** A node logged its gains by position. Reordering rules is no relaxation, so the ledger could add each gain to another skill's total. The log now hashes gains by skill.
An entry that named an earlier profile version also discarded a total, and the member's command now refuses a version that decreases.
Tests: `test_gains_that_the_ledger_adds_to_another_skills_total_are_reported`, `test_entry_under_an_earlier_profile_cannot_discard_a_total`.

**A stop needed the signing key.** Replacing all rules by `deny_all` worked with a token in 0.4.0. A first enrollment now leaves the key on the node, so such a program on another machine got an error, and training continued.
Without the key, the client now adds `deny_all` to the current rules, which rejects the same updates. Letting the ledger accept the replacement would lose the rules once the member signs the end of the stop.
Test: `test_deny_all_without_the_signing_key_keeps_the_other_rules`.

**A node that was pinned or enrolled just after a model change refused for good.** It pinned an outdated probe for the new model, and then refused the probe that the member registered and confirmed.
The signing context and the pin now omit outdated probes. A probe that is registered again with other examples after a restore still needs a new pin, and the refusal says so.
Test: `test_node_that_is_pinned_while_a_probe_is_outdated_accepts_its_replacement`.

## What the manual had left out

- No node is visited under `deny_all`, so a node stores that rule only if it is pinned.
- A service can withhold a signed relaxation, and show it to a node after a later unsigned veto, even a pinned one. Ordering the two by the node's clock would refuse honest relaxations under clock skew.
  A confirmation signs the veto with a later sequence, so the manual now asks for one before the pin, and `pin-profile` prints the time of the signature.
- A protected node evaluates its rules at the learning rate of the request, and cannot know how the sum is applied.

## What held

A member with five nodes and a protected member made 316 random edits of up to seven rules in 215 steps, while both orchestrators, both workers and a node were killed in turn.
No entry was `profile_refused`, and both members' proofs, all six logs and the audit passed.
