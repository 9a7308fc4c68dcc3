# The first commit after a restart of everything

## Problem

After every process was killed, nothing committed for 27 s, on a small cluster as on a large one. The target is 5 s after the processes are back.

## Where the time went

One restart of 16 members with two nodes each, two workers and all other roles on four cores:

| Part | Seconds | On the critical path |
| --- | --- | --- |
| A worker imports PyTorch and builds the model | 3.7 of CPU time | Yes |
| It generates assembly, and LLVM compiles that | 3.9 and 9.2 of CPU time | Yes |
| It traces and verifies the model | 1.1 of CPU time | Yes |
| An orchestrator imports PyTorch, for one constant and one function | 3 of CPU time each | Through the shared cores |
| The ledger: imports, the recovery round, the check of etcd's database, and its election | 1.2, 0.8, 1.2 and 2.1 | No, beside the workers |
| The leader has yielded for lack of workers, and waits three failure timeouts | Up to 3 | Yes |
| An agent that kept running sleeps between connection attempts | Up to 4 | Yes |
| The first step waits for a member that is offline | 5 | Yes |

Our first guesses were leases and etcd's guard. There are no leases, and the guard finishes long before the workers, so no safety rule changed.

## Changes

| Change | Gain by itself |
| --- | --- |
| The code cache is the default | A worker's warm-up: 5.0 CPU seconds instead of 14.2 |
| Its key is the kernels and the compiler's source, not the assembly | 1.1 instead of 5.0 |
| Orchestrators do not import PyTorch | About 3 CPU seconds and 140 MiB each |
| No garbage collection during a role's imports | About 0.3 CPU seconds with PyTorch, close to the noise |
| A leader that never had a worker is not penalized for yielding | In the simulator, under 2 s instead of 3.1 s |
| An agent's delay is an eighth of the outage so far | After 10 s, at most 1.25 s instead of 4 s |
| The first step does not wait for a member that has missed 100 steps | In the simulator, under 2.5 s instead of 5.3 s |

`python -m experiments.restart_time` on that cluster, in seconds from the start of the processes. Other work shared the machine, and the runs did not alternate.

| Version | All workers listen | First commit | CPU seconds of all processes |
| --- | --- | --- | --- |
| 0.4.0 | 22.7, 22.4, 21.4 | 24.5, 25.0, 24.1 | 60, 60, 58 |
| After | 8.2, 6.7, 8.8, 9.5 | 8.8, 8.3, 9.7, 10.3 | 25, 23, 27, 29 |

The first commit follows the last worker by 0.6 to 1.6 s. From the start of the processes, 5 s is missed: these four cores need 6 to 7 s for the imports alone, and a worker with a core of its own needs 4.5 s, half of it for PyTorch.

## Forks and the first election

`restart_time --shows-timeline` showed two more causes.

| Cause | Change | Result |
| --- | --- | --- |
| One process forked 2,000 agents in turn, at 11 ms each | Each core forks a share | On 32 cores, all agents run after 7 s. The first commit comes after 12.2 and 13.5 s instead of 22 to 35 s, and after 24 s with an empty code cache. |
| A new generation waited for etcd's election timeout | The seed campaigns once a majority runs | On four busy cores, etcd serves 0.8 to 1.9 s after its start instead of 2.3 to 2.5 s. On 32 cores it takes 0.4 to 0.6 s. |

At full size, that commit is 2.9 and 3.7 s after the last process has started. With 16 members on four cores, it still takes about 8 s from the start, because 21 CPU seconds of imports and warm-up share those cores.
With agents that kept running, the full size took 15.7 and 16.0 s, and the services' imports took three times as long. Each attempt of 2,000 agents to connect then built a TLS context, which is now cached.
With 250 such agents on four cores, a restart then took 11.2 and 12.5 s instead of 16.9 s. The full size was not run again.

**Forking the services too** from one process that has imported the libraries took 5.7 and 6.6 s on the four cores. It was not kept. It gains nothing on a host with a core for each process or under systemd, and every process would show the launcher's command line.

## The cache's safety

The cache was off by default because its files are executed. It is now beside the etcd executable that a replica unpacks, and is ignored unless only its user can write there.
A file's checksum covers its key, and every program is still compared with eager execution after it is loaded.

## What failed, and what was not built

- The first key included the elements of constant buffers, so models that differed only in their seed missed 17 of 22 programs. The code receives those buffers by address.
- Training eagerly while a thread compiles would also speed up the very first start. It would need new scorers in the middle of an epoch, and would train at a fraction of the rate meanwhile.
- Forking a host's workers from one process would save 3.7 CPU seconds for each further worker, but no time on a host with a core for each.
- Not waiting for the members that the last step missed: a shutdown can stop the agents first, and the first steps would then skip healthy members.
