# Webhooks

A member learned of a changed profile, a stopped node, an expiring certificate or a settled month only by asking. The notifications must not delay a step,
must survive a failover, and must not show one member's URL or secret to another.

## Options

| Option | Why it was not chosen |
| --- | --- |
| The leader sends, from the control log | It already knows the nodes, but name resolution and TLS handshakes with up to 6,000 receivers would run in the process that plans steps. |
| Each writer appends an event in its own transaction | Profile edits and settlements would gain a key and a condition. Stopped nodes and expiring certificates have no writer, so they would need a second mechanism. |
| The webhook is a control event | The control log is permanent, and auditors export it. |
| One API server is elected to send | It needs a lease, and still needs conditional writes against a paused predecessor. |
| **Every API server compares the ledger with an outbox in etcd** | Chosen. |

None of the others was built. An outbox holds the webhook, the facts that it has announced, and the pending events. Once a second, each API server lists the facts that hold for the member,
and adds an event for each new one with a conditional write. That write decides which server's event ID counts. A second field, `wait`, reserves an attempt for 15 s and also holds the retry delay.
The only change outside the API servers is a compressed bitmap of the connected nodes in the leader's heartbeat.

The first version stored the Unix time of the next attempt, and dropped events by their age. One server whose clock was 45 days ahead then dropped every pending event and stopped the other servers.
Now each server times a wait on its monotonic clock, and events are dropped by their count of attempts. A server that has failed waits longer than the others, so one of them takes over.
A wrong clock can still announce a certificate early, once.

Comparing states has one cost: edits within one second, or while no API server runs, yield one `profile.changed` with the latest version. A relaxation that is undone at once is still reported, because the version has grown.

## Measurements

A local cluster on four shared cores, with two API servers, four training members and one receiver on the loopback interface.

| | Median | Maximum |
| --- | --- | --- |
| Setting a webhook with the Python client, 20 times | 34 ms | 45 ms |
| Reading it with the Python client, and over plain HTTP, 20 times each | 11 ms, 10 ms | 21 ms, 17 ms |
| `guildhall webhook set`, 5 times | 0.89 s | 0.96 s |
| From a profile edit to its delivery, 15 times | 0.61 s | 1.03 s |

With 401 webhooks, a settlement reached all of them in 4.4 s, each once. An API server used 2.8% of a core with one webhook, 3.8% with 401, and 4.1% while all 401 receivers hung.
The cluster, limited to 10 steps per second, committed 9.5, 9.4 and 9.5. While the receivers hung, 30 edits took at most 28 ms.
Setting a webhook again during an attempt repeated 2 of 20 events. The `standardwebhooks` package verified all 42 requests of that run.

After `kill -9` of the server that was delivering, the other one repeated the event within 25 s under the first version. It loads a new webhook within 30 s, and now waits for the reservation's 15 s after that.

A server runs 32 attempts at a time. If 400 receivers all hang, a healthy one can therefore wait about two minutes, until their retry delays have grown.

## The design in release 0.5.0

A request is a POST of `{"id", "type", "timestamp", "cooperative", "member_id", "data"}`.

| `type` | `data` |
| --- | --- |
| `webhook.set` | Nothing |
| `profile.changed` | `version`, `effective_step` |
| `node.stopped` | `node_id`, and the `reason`: `disconnected`, `no_data`, or `skipped` if the member's last 100 steps were all skipped |
| `certificate.expiring` | `node_id`, `expiry_time` |
| `month.settled` | `month` |

`node.stopped` is sent once the cause has lasted for `node_timeout_seconds`, and again only after the node has recovered. A node that has never reported data is not announced,
and neither is a connected node that goes unused beside its siblings. If all workers are down, every node counts as disconnected.

The header `webhook-signature` is `v1,` and the Base64 HMAC-SHA256 of `ID.TIMESTAMP.BODY`, with the headers `webhook-id` and `webhook-timestamp`. The key is the Base64-decoded secret after `whsec_`.

Events are delivered in order. The delay after a failure doubles from a second to an hour, and an event is dropped after 84 attempts, which take three days.

A member chooses its host name, so the server resolves it before each attempt, checks every address, and connects to a checked one. Link-local, multicast and reserved addresses are always refused.
Certificates are verified against the host's trust store, which `SSL_CERT_FILE` overrides. No proxy is used, and no log or error contains the URL.

Outboxes are in backups, and in no record or export. A restore therefore brings back the webhooks of the backup, and may repeat events with new IDs. They stay [suspended](bugs/restore-revives-webhook.md) until the review.
