# Three clean hosts

`relay setup` had only met stand-ins for apt, ssh and systemctl. So we followed [the guide](../../docs/guides/three-hosts.md) on three new Debian 12 systems, made with `mmdebstrap`: Linux 6.1, systemd,
udev, ifupdown and OpenSSH, with the package and keepalived from `apt install`. Each was an emulated guest with one processor, on a host that was busy with other work.

`apt install`, `setup` and `join` worked as written, each of three times. The rest found these.

| what happened | now |
|---|---|
| `relay init` failed after 11 s. It waited for the new store's first answer, but tried its own write only once. | It tries for a minute, and knows its own fleet by the hash key if an answer was lost. |
| With one host not joined, `init` said only that a connection was refused. When it worked, it said nothing. | It says that a new store needs every member, or that it made the fleet. |
| At a `reboot`, the drain gave up after 82 s of the 300 that systemd allows, and the host went on to shut down with 21 connections. | It tries again while it has connections and another gateway is serving. |
| The doctor named each host twice, and said that a clock was "-1.196s ahead". | Mended. |
| The guide did not say where `relay.deb` comes from, nor that it needs `ssh` as root. | It does. |

## The guests were too slow for 65,536 buckets

With the default number, one drain of five finished, in 42 s. The others, and the one at a reboot, gave up: mostly the store did not take a plan for 21,846 buckets in time. The guests' processors were full, and the
store's share was the largest. A `relay drain` that failed cost no client its connection. We guessed that logging to the emulated serial port was the cause, and then the guests' clock source. Neither was.

With `--buckets 1024` and 18 checked clients:

| | |
|---|---|
| `relay drain a` | 9 connections in 11 s |
| a plain `reboot` of `b` | drained 11 connections in 7.5 s; after the boot it was serving, with 341 of the 1,024 buckets |
| clients lost | none; the longest wait for an echo was 1 s |

We did not try BIRD, nor a firewall that was running. It is not a test, because it needs three cores to itself for a quarter of an hour, and fails without them.
