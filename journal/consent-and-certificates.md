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
