# API requests: one view, msgspec bodies

## Problem

Reads may never go backward across servers, and a revoked token must fail on all of them at once. The ledger's
types are msgspec Structs, while FastAPI expects Pydantic models.

## One linearizable view per request

Tokens live in the control state, so one etcd read authenticates a request and fixes the prefix that answers it.
A token cache would save nothing, since the answer needs the same read, and it would delay revocation. Data below
the head is immutable and cached. Steps are keyed by generation and number, because a restore from a backup can
give a step number another record.

## Bodies

| Option | CPU time for a step with 400 entries | Other cost |
| --- | --- | --- |
| Dictionaries through FastAPI's `jsonable_encoder` | 31 ms | no schemas in OpenAPI |
| Pydantic copies of the ledger's types | not built | every rule and policy defined twice |
| msgspec, with FastAPI only for paths and query parameters (chosen) | 1.6 ms | our own body decoding and OpenAPI merge |

Reading the body ourselves also puts authentication and the size limit before parsing.

## Starlette alone

Once operations bypassed FastAPI's router, FastAPI only described URL parameters, through endpoints that raised if they were called.
They were called: `HEAD` on an operation or on `/healthz` returned 500. We replaced FastAPI and our own router with Starlette's router,
and Pydantic with a parser for three types. msgspec's conversion would have refused `007` and `yes`, which 0.2.0 accepts.

We compared both versions on 1,552 requests to stubbed handlers. The OpenAPI document is equal. `HEAD` now gets 405 from an operation and an answer from `/healthz`.
In one run, a request to a stub took 37 to 78 µs instead of 27 to 38, because Starlette tries each route in order. A read is charged 500 µs, so we kept the library's router.

## Requests without a valid token

A limit on all such requests together would let one client exclude health checks and new tokens. A plain limit per address
would exclude valid clients behind the same proxy. So the limit is per address, and a token in the server's latest view
bypasses it. A request beyond the limit waits one second, which bounds each connection's rate and lets the background read
discover a token that another server has just issued.

## The treasurer's export

The treasurer cannot read a profile, but step records embed every edit. Hashing the events separately would keep the chain
verifiable without them, but rules have so few values that each hash would need a secret salt. The treasurer instead receives
the entries, which suffice for a settlement, and leaves the chain to the auditor.

## Wrong guesses

- We expected uvicorn to bound request headers. Its httptools protocol does not, so `api/server.py` does.
- A renewal that keeps the two latest serials invalidates the certificate in use when a response is lost and
  the client retries. The request therefore names the serial to keep.
- Returning the stored payout makes a retry's response change once the payout is marked as paid. The request
  returns a receipt with only the constant fields.
- Keeping one operator token does not prevent a lockout: a retried issue can leave one whose secret nobody holds.
  So an operator token also cannot revoke itself.
- The leader's name in etcd outlives the leader when no standby exists. Health follows the heartbeat instead.

## Latency

Seven members, two servers, 200 reads/s and 2 edits/s in an open loop, six runs of 20 s. The 32-core machine was
overloaded (load average 94 to 222), so these runs say little about a dedicated machine.

| Measure | Range over the runs | Target |
| --- | --- | --- |
| Read p99 | 66 to 483 ms | 50 ms |
| Edit p99, from 40 edits per run | 121 to 765 ms | 100 ms |
| API server CPU time per request | 1.9 to 2.1 ms | |
| Time to 503 with two of three replicas paused | 2.0 s | 2 s |

## The design in release 0.5.0

### Consistency and retries

Each request makes one linearizable read of the ledger, so model versions and balances never go backward, even across servers and
clients, and a revoked token fails everywhere at once. A server that cannot read the ledger returns 503 after about 2 seconds, or
somewhat later across regions.

A write that ends in 503 or a timeout may still take effect, at most once. Repeat it unchanged:

| Write | An identical retry |
| --- | --- |
| Profile edit | returns the same receipt, even after later edits; other rules for that `base_version` get 409 |
| Settlement, payout, payment, skill | returns the same response; another revenue, reference or probe gets 409 |
| Admission, removal, node revocation, sample limit, pause, policies, pay rules, adjustment, validation and held-out sets | sets the same state again, unless a later write has [superseded it](#tickets) |
| Certificate renewal | issues another certificate. The one named by `current_serial` and the last 16 that were renewed from it stay valid, until one of those is renewed. |
| Token issue | issues another token; revoke the one whose response was lost |
| Node enrollment | gets 401 if the first attempt consumed the token; enroll again with a new one and `replace_existing` |

### Tickets

An attempt that timed out can still be on its way when you make the opposite decision. A ticket keeps it from overriding that decision.
The writes in the table's third row and enrollments need a ticket, and get 428 without one. The client and the commands supply it. Over plain HTTP,
request one ticket for each write, and send it with the number of the attempt:

1. `POST /v1/tickets` returns `{"ticket": "TICKET"}`.
2. Send the write with the header `Guildhall-Ticket: TICKET.1`, its first retry with `TICKET.2`, and so on.

Once a write has succeeded, even one that changed nothing, every attempt with an earlier ticket or number gets 412 if it concerns the same setting, membership, node or adjustment.
After 412 on a first attempt, repeat the write with a new ticket, as the client does. A first attempt gets 409 instead if a copy of it, such as one that a proxy resent, took effect, or if more than 16 later writes have succeeded.
After that, or after 412 on a retry, an earlier attempt may have taken effect and been overridden, so read the state before you decide.

A profile edit is ordered by its `base_version`. It needs a ticket (`uses_ticket=True`) only so that repeating the current version, also with a ticket, can cancel it.

A certificate renewal is ordered by its `current_serial`, so its ticket is optional too.
With or without a ticket, no write takes effect after its token has been revoked.
