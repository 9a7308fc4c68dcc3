# Writes without a ticket

## Problem

A write without `Guildhall-Ticket` was ordered by the time since its connection was last idle. A proxy that ends TLS opens a new connection when it finally delivers a request, so a pause
that it had held back overrode a later resumption. The expected-failure test showed that.

## Options

| Option | Result |
| --- | --- |
| Order by connection, as before | Cannot see a delay in front of the last hop. It took a sampling task, a hook in the HTTP protocol and spurious 503 responses. |
| Trust a `Date` header | Clients need not send one, proxies may rewrite it, and clocks differ. |
| Require the ticket | Breaks plain HTTP programs that send none, with an error that shows the two requests. |

## Choice

The ticket is required, and its absence gets 428. The ordering by connection is deleted. A profile edit and a certificate renewal keep an optional ticket, because `base_version` and
`current_serial` already refuse a late copy, and a veto should take one request.

The same change replaced the parser for URL parameters, which imitated an earlier framework's leniency and messages, with `msgspec.convert`.
