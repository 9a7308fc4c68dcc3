# Consent and certificates

## Consent

The README said that text stays on the node. `experiments/word_recovery.py` decodes most of a visit's tokens from what a
worker receives; [the figures](#what-the-operator-can-read) are in the manual. A node with files therefore
needs consent in its own configuration. Without it the agent opens no session, because `Hello` already carries the dataset's
size and digest. It keeps running instead of exiting, so that its certificate is renewed and a supervisor does not loop.

The first MiniLM decoder had precision 0.23, 0.53 and 0.69 at 2, 10 and 32 samples. The guess that it was fitting rounding errors
was wrong: a threshold on the residual changed nothing. Orthonormalizing the residual at each selection gave the published
precision at about the same recall, on the same visits. An earlier prototype reached recall 0.78 at 10 samples on other text, so
a better decoder reads more.

## Renewal

A session outlived its certificate (46 updates were applied afterward), and the next handshake failed with "closed by the
peer". The options below were compared by reasoning; only the chosen ones were built.

| Question | Rejected | Chosen |
| --- | --- | --- |
| Who signs? | The worker: the authority's key would be on every host that parses members' tensors. | The API, as at enrollment. |
| How does a node authenticate? | A token on the node: a second secret, which existing nodes lack. The worker's word: any worker could obtain any node's certificate. | It signs the request with its current key. |
| How does it reach the API? | Directly: existing configurations have no API address, and the firewall advice allows only workers. | A worker relays it, on a separate connection, so older agents see no new message. |
| Who checks the expiry? | OpenSSL: asyncio reports no failed handshake to the server, and a TLS 1.3 client has already finished its own. | The worker, directly after the handshake. No certificate outlasts its authority, so the leaf's expiry suffices. |
| Where is an offline node's expiry? | A new field in the event and in the stored control state. | In the serial, which the ledger already records. Older serials reveal none until their first renewal. |
| Where is a service's expiry? | Read from files: they may be newer than the process. Probed by TLS: orchestrators do not listen. | Each process writes what it loaded to etcd, hourly. |
| HTTPS lifetime | One certificate per API server: Apple's 825 days include the backdating, which would cut the service links' tolerance of a slow clock from 2 years to 60 days. | A separate HTTPS certificate of 60 + 760 days. The limit of 398 days applies only to preinstalled authorities. |

The systemd unit made the key read-only and denied `chown`, which the manual renewal always called. Both had to change.

## Authorities and token expiry

The authorities ended after 20 years with no way to continue, and a forgotten token stayed valid forever. These options
were also compared by reasoning.

| Question | Rejected | Chosen |
| --- | --- | --- |
| What does an authority's renewal change? | A new key. Every host and member would have to trust both keys before any certificate changed, and the agent's unit deliberately cannot rewrite the file that it trusts. This is still what a leaked key would need. | A new certificate for the same key and subject. Either one verifies every leaf, so files can be replaced in any order. |
| When? | A separate command, which would first run in production after 19 years. | At every `certificate renew`. |
| Which clock expires a token? | The latest step's timestamp, which stands still while training is paused. | The API server's. Replay never reads it, so a wrong clock refuses or accepts requests but cannot make replicas differ. |
| How long is an enrollment token valid? | A week: one server whose clock is 45 days off would refuse all of them. | A year, like every token. It works once. |
| What may an expired member token do? | Nothing: the member's nodes would train while only the operator could restore its veto. Renew itself: expiry would mean nothing. | Read what `profile apply` needs, and make the profile stricter. Someone who finds the token can therefore stop the member's training until it is revoked. |
| How does the operator return? | One token that never expires. | The operator's certificate, which could always write to the ledger. The command existed for restores. |

A paused ledger with a full control log admitted an operator token only when no token existed. With expiry, that would have
locked the operator out permanently, because only an operator can resume training. It now admits one when none is valid.

## The design in release 0.5.0

### What the operator can read

This section concerns nodes with `operator` or `members`. [A decoder](../experiments/word_recovery.py) that knows only the model and one visit's messages can list the **tokens**, which are words or parts of words, in that visit.
In [10 visits to short model-written sentences](measurement-details.md#what-a-decoder-recovers-from-an-unprotected-visit), it found all tokens on the stand-in. On MiniLM, it found 99% of them
with 2 samples per visit, and 26% with 32. A decoder that uses a language model could do better.

### From the agent to a worker

[agent_messages.py](../src/guildhall/wire/agent_messages.py) defines all messages. Every connection uses TLS 1.3, and the worker sees the node's network address and response times.

- On connecting, the agent sends its certificate (member, node name and public key), region, consent, `min_member_count` and capabilities. It also sends the model's digest and output on a fixed input and, except in a preflight, its sample count and dataset digest.
  A `protected` node without `custodian_key` connects only to renew its certificate.
- In an unprotected visit, it sends **each sample's activations, task and label**, and the gradient summed over the samples. For an unlabelled sample, it sends only the task and gradient, but **the masked tokens can still be [inferred](masked-tokens.md#disclosure)**. It never sends [tags, label sets or scores](task-kinds.md#what-differs-from-classification).
- In a protected visit, it sends what is [listed above](protected-contributions.md#what-each-party-learns-from-a-protected-node), and two seeds sealed for the custodian.
- With `operator`, it also sends the seed of the visit's noise. Every visit with noise sends its nonce.
- Otherwise it sends only computation times, heartbeats, certificate renewals, and notices of a failed visit without the cause.

The service chooses the sample positions, their number (the member's [quota](automatic-quotas.md#quotas), times the [period](../docs/pay.md#distant-and-slow-members) of a distant member), the encoder weights and the
cut gradient. It can therefore link repeated visits to one sample and, unless the node is protected, learn every sample's task and
label over time. Someone who already holds the same rows, in any order, can use the dataset digest to confirm that you hold them too.

### From commands

`skill register` sends **the full text**, task and label of each example. The ledger keeps their tokens permanently, and tokens reveal the text, so write examples for this purpose.
Enrollment sends the node name and a public key, and `profile apply` sends the rules without comments. Previews and verifications send no data and no draft, but show which steps and probes you examine.

With a Hugging Face model name as `tokenizer`, the agent and these commands also contact the Hugging Face hub to
download it, unless it is cached. Name a local directory to avoid that, and keep the `revision`.
A protected node must remove the `revision` instead if the cooperative names another repository with the default MiniLM's weights.

### What the service keeps

Your activations, labels, gradients and updates stay in memory, which a host's workers and scorers share. The orchestrator
holds sketches of sampled activations and their labels in memory, to [find repeats](../docs/pay.md#discounts). For unlabelled text, it holds a mean
activation that workers derive from your gradients. The ledger keeps the following permanently.

| Record | Readable through the API by you and |
| --- | --- |
| Nodes: names, certificate serials, sample counts, dataset digests | operator, auditor, treasurer |
| Entries: verdict, score, discount and its evidence, node, sample positions, whether the node is protected, the noise's nonce and the number of excluded samples | operator, auditor, treasurer |
| Entries: the update's norms, gains, label product and fingerprint of four numbers, or the veto's measurement | operator, auditor |
| Every profile version | operator, auditor |
| Your probes | operator, auditor |

Other members can read none of these. They see how many entries of a step were applied, vetoed and skipped, and how much noise it has. If only one member has noise, that shows
whether its update was applied, its sample count and its discount. They can also find out that a skill name is taken.

### Renew a certificate

A certificate is valid for two years. A running agent replaces it, and its key, 240 to 270 days before it expires, and
logs an error while it cannot. After an expiry or a leak, renew
with a token; the agent needs no restart.

With a member token, the previous certificate stays valid until the next renewal. If the key may have leaked, use an enrollment token, which invalidates it at once.

If `node.pem` alone is bind-mounted into a container, renew inside the container.

When the operator sends a renewed `service-ca.crt`, copy it over the node's file and over your `GUILDHALL_CA_FILE`.
