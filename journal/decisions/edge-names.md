# How the edge looks a name up

## The problem

The edge asked package net for all of a host's addresses, with `StrictErrors` once a name had both families. That one call makes up to two queries for each search domain, and returns one list or one error.
Three bugs came from what it hides. A failure led to another domain's host (J11: 10 of 10 clients). Strictness froze a name behind a failing domain (J12: 20 of 20 reset). REFUSED dropped a family (J13: 20 of 20 reset).

## The options

Only the last was built. The others were ruled out by reading package net.

| option | outcome |
|---|---|
| Always be strict | It mends J11 for SERVFAIL but not for REFUSED, and makes J12 the rule |
| Keep to the name that `LookupCNAME` returns | That is the end of a chain of aliases, so the edge would miss a change of the alias |
| Send the queries with `miekg/dns` | It shows each code. But we would have to write the retries, the rotation of servers, the fall back to TCP and `/etc/hosts` ourselves |
| **Ask package net for one rooted name and one family at a time** | Chosen. That is one query, so `IsNotFound` tells "there is none" from "no answer". We read only `search`, `domain` and `ndots` |

## The rules

- The search never goes past the full name that has answered, not even after NXDOMAIN. A service with no instances for a moment is still that service.
- A family's addresses change only by its own answer. "None" counts only while the other family has just given some.
- One family waits 1 s for the other. So a new name is not dialled in whichever family came first, and a server that ignores IPv6 costs 1 s and not 10.

The first idea was to fix the full name for good at the first answer. But a process that starts while its own zone fails would then stay with another domain's host for ever, which the old code did not.
The second was to ask again only the domains that had failed. A tester then started the edge 2 s before its backend's record existed, under a search domain with a wildcard, and 20 of 20 clients went to the wildcard's host for good.
So every earlier domain is asked each time, as the host's own resolver would. Refusing to pass over a domain that fails would leave a host with one dead search domain without backends, though every other program there works.

What is left: during such a start, the later domain's host does get clients. A full name with a final dot rules that out.
