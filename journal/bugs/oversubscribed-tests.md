# Tests that oversubscribed the machine

## Problem

On 32 cores of a 2.8 GHz Xeon, the simulator's two tests of 70 seeds took 589 s and over 600 s, which was the timeout for a hung test. A seed costs no more CPU time than in release 0.4.0.

## What failed

Running those seeds in three processes each raised the load average to 84 while ten fault tests ran. `test_training_continues_with_two_of_five_replicas_faulty` then failed, as it had once before
at a load of 140. It had passed beside the two single processes. Its history had no violation, and training continued. But with two replicas partitioned, every kind of read took about 2 s for 25 s, and 76 requests went unanswered.

All traffic to the replicas passes through proxies in the test's own process, and the API servers reported healthy replicas as unreachable. So a starved proxy is the likely cause.
That is not proven. The API's way of reading etcd has not changed since 0.4.0, but the test was not run on that release under the same load.
A [later search](reads-wait-for-faulty-member.md) found a race in the read path that explains a part of it.

## Choice

The seeds stay in one process, and the timeout for a hung test is 1,200 s. A test cluster gets four cores instead of three. The fault test is unchanged.

Two partition tests later failed in the suite's first minutes, at a load of about 100, when eight clusters started together with an empty code cache.
The command and integration tests now run first, so the fault tests start at different times, with compiled code.
