# Upgrading to 0.3.0, installing it, and opening what came before

A model that wrote none of Relay followed the documents, on two cores. The older builds were made from their own commits.

## The upgrade

`lab/test/upgrade` took a fleet of 4c1246d1 forward under load. It had no edge, no Python worker and no package, and only one agent and one front ever went back.

**From the packages.** Three hosts in namespaces, each with its own `/etc`, `/usr` and `/var`, ran the real `apt install` and the old `setup`, `join` and `init`, with keepalived and a firewall that drops by default.
`systemctl` was a stand-in that ran each unit's program as root, so the units' sandboxes were not tried. There were 150 checked echo clients, 150 checked pairs of the edge, half of them with TLS, and a new client every 50 ms on each of two ports.

| step, with drains between | result |
|---|---|
| the package on c, a and b; the stores; the edges and the echoes; `setup` and `join` again | as the guide says |
| the old package on every host; then the stores and the workers, with the renewed certificates | works. `apt install -y` needs `--allow-downgrades` |
| the new package again, and `raise-version` with the old stores and the old workers | works: see below |
| the old package after that | its `postinst` refuses to restart, the daemons run on, and the new package installs over it |

No connection was lost, and none of 9,290 new clients failed. The same steps on the package of c65315d4 lost nothing either, with 9,731. Another run, with 4,280 and no failure, went back while a listener with `http` had 12 clients.
The old edge refused each of them, the stopping edge kept them, and a drain failed and named the eight on its host. They had sent half of a request, and were closed after a minute. That fits the edge's 30 s for a head and 30 s to close, so this run does not show that they would have gone on.

**In the lab.** `TestAFleetGoesBackFromTheLastStepAndIsRaisedWithItsOldWorkers` now does that with the edge, the proxy, the message log and 4c1246d1's Python worker. It gives one gateway its new workers before any other node has the new build.

| what the documents had wrong | now |
|---|---|
| Eight units named `/usr/share/doc/relay/install.md`, which had moved to `guides/` | mended, with a test |
| The new `gateway.conf` was a step under "Fixed", and not in the guide. On a fleet of `relay setup` it arrived one step after the workers' restart that needs it | a step of the guide, and the certificates come before the workers |
| The changelog said to run the new doctor before the upgrade, but not how | `dpkg-deb -x`. The new `relay-edge --check` cannot ask an old agent, so that comes after the package |
| The guide said that `raise-version` names any node with the older build. It passed with three old members of `relay store`, which enforce no role | the guide says so. The command sees only their certificates, and an old member answers as a plain etcd does |
| Going back was one sentence. The old build refuses a new key in either file, and its edge refuses clients of `http` | a section |
| The new edge tests a lone backend from the gateway's own address, which the old one never did. Our first fleet had a listener with no backend, and no drain from an old gateway could fill a new one. The changelog spoke only of rolls | it speaks of drains too |
| The build called itself 0.2.0 | 0.3.0 |

`relay status` showed a gateway as `down` just after its package, with "connection refused": the install returns before the new agent listens. That may be the known issue T26.

## What programs and scripts see

| compared with 4c1246d1 | how | breaks |
|---|---|---|
| exported names | `apidiff` | none in the library. `Clock.HeadAt` was listed. `proxy/edge.Route` and the types of Tidewater's state were not. The lab's packages also changed |
| its examples, `example_test.go` files and the six Go snippets of its documents | built against this library; the examples' own tests all pass | none |
| 518 commands and flags, with their defaults | `--help` | `relay lab stand-ins --changes` and `--claims`, which were not listed |
| the edge's settings | both builds' `--check` on 35 files | an empty `cert` or `backend-ca`, which was under "Changed" |
| eleven commands' JSON; the series of an agent, a front and an edge | on one fleet, before and after | none seen. A backend with a name is labelled by its addresses, which was under "Changed" |

## What was stored

4c1246d1 had no samples, only the live upgrade, which will move on to the next release. Its hosts' state, its edge's settings and its log now have them, as that build wrote them.

The logs' test checked only the messages. We guessed that it could simply ask whether a mark still holds, but an unpacked sample is a copy, to the old build too: its seal is broken, and the log takes a new identity.
The test now removes the seal, and checks the mark and the secret. With the seal, and in place, this build held the marks of both 63ae1b46 and 4c1246d1.

Three members of `relay store` of each of 10ca791, 63ae1b46 and 4c1246d1 were killed, and this build started on their disks. Each had its fleet and took a write. Only the last of those has a test, since a sample of a member's disk would be a copy too.

## Installing

| from | ran |
|---|---|
| a fresh clone | `make demo`, `make deb`, and every step of the tutorial |
| that package, with the clone hidden | every step of the tutorial |
| `go get` from a local git URL | the README's server built, and its connection moved in the package's lab. `fanout/backbone` resolved too |

`make test` was not run there, for lack of cores.
