# A resumed etcd leader did not answer a client

**Found by** a developer (a model), while measuring failovers.

**Symptom.** After its replica was paused and resumed, the former leader answered no request of a client for 120 s.

**Reproduction.** We paused the leader for 0.2 to 7 s under four writers. It happened once, after about 100 pauses, and no guard logged anything.
In 531 further pauses with diagnostics, the member always answered within 1.6 s.

**Cause.** Unknown. The guard logs a member that fails its probes, so either the whole replica missed the signal to resume, or the member still served
the guard's open connection and no new one.

**Fix and test.** None. A probe through a new connection would cover the second case.
