# Memory of replicas and API servers

## Problem

Over 30 minutes of training, a replica grew from 101 to 154 MiB and an API server by 9 MiB or more. We reproduced this in
three minutes with about 25 synthetic steps/s of 400 members, 200 reads/s and 20 edits/s, on 4 shared cores.

## Replicas

Nothing leaked. Caches of 16 decoded states and 4 whole segments needed thousands of steps to fill, and buffers of a whole
segment file fragmented the heap. Each row adds to the previous one and is a single run; the last three rows are the three
replicas of one run.

| Change | Resident MiB near 1,700 steps | 4,000 | 6,300 |
| --- | --- | --- | --- |
| None | 122 to 127 | 140 to 144 | not run |
| Cache only record locations and snapshot summaries | 110 to 114 | 113 to 117 | 115 to 117 |
| Read segments frame by frame | 111 | 113 | 114 |
| **`malloc_trim` every 30 s** (chosen) | 109 | 108 | 109 |
| Instead of that, an mmap threshold of 128 KiB | 100 | 100 | 101 |

Trimming without the frame-by-frame reads did not stop the growth. The low threshold would fault in every copy of every
model again; we did not measure that cost.

## API servers

Memory followed the connections, not the steps. uvloop reserves 256 KiB for each, and OpenSSL keeps a buffer of its largest
write, so a pooled connection grew at its first download. With that mmap threshold and 32 KiB download chunks, a server stayed
between 103 and 105 MiB for 8,700 steps; before, it went from 108 to 120 MiB in 4,000. In a run in which an overload made the
client open more connections, it levelled off at 117 MiB.
