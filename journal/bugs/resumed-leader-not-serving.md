# A resumed etcd leader did not answer a client

**Found by** a developer (a model), while measuring failovers.

**Symptom.** After its replica was paused and resumed, the former leader answered no request of a client for 120 s.

**Reproduction.** We paused the leader for 0.2 to 7 s under four writers. It happened once, after about 100 pauses, and no guard logged anything.
In 531 further pauses with diagnostics, the member always answered within 1.6 s.

**Cause.** Unknown. The guard logs a member that fails its probes, so either the whole replica missed the signal to resume, or the member still served
the guard's open connection and no new one.

**Fix.** We could not repeat the stall, so we injected the two kinds from which the guard did not recover:

| Injected fault | Before | Now |
| --- | --- | --- |
| The leader serves its open connections and no new one. | Its guard saw no failure. | Every tenth probe opens a new connection, so the member is replaced like any that lags. |
| No member commits, although all have done so and every guard answers. | The guards waited without end. | They stop their members after 30 s and start a new generation. |

A descriptor limit of 0 did not work as the first fault, because etcd then exits within 30 s.

**Tests.** `tests/ledger/etcd/test_stalled_members.py`.

**Cost.** One TLS handshake per replica every 5 s. An outage of over 30 s in which the guards reach each other, such as a stall of all disks, ends with a recovery.
