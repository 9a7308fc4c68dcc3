# Consent and certificates

## Consent

The README said that text stays on the node. `experiments/word_recovery.py` decodes most of a visit's tokens from what a
worker receives; [the figures](../docs/privacy.md#what-the-operator-can-read) are in the manual. A node with files therefore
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
