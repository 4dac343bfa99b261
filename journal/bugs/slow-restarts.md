# A 3 s outage that cost 13 s

**The problem.** With the source's agent killed just after the vote, and started again 3 s later, 3 runs of 83 stalled their clients for 13 or 27 s.

**The cause is that the agent was away for longer than 3 s.** Until it has opened its TAP, what the gate holds is dropped. Clients try again after about
3.2, 6.6, 13 and 27 s, so each waits for its first try after that. And a starting agent waits for RTNL a dozen times, which other labs can hold for seconds.

We timed each step of the restart, in 48 runs on a busy machine and 60 beside two labs of 30 gateways that came and went. No connection was lost.

| the agent was ready after | runs | the stall |
|---|---|---|
| 3.1 to 6.5 s | 95 | at most 6.7 s |
| 7.2 to 9.8 s, with its TAP open in time | 4 | until it was ready |
| 6.8 to 11.5 s, with its TAP opened too late | 9 | 13.1 to 13.3 s |

So no try went unanswered by an agent that was running, which clears recovery, the lease, the workers and the peers. We did not see 27 s again. It needs a start of over 10 s, and our longest was 8.5.

| where the slowest starts went | |
|---|---|
| before `main` | 4.9 s: etcd's `embed` package dumps the routes as it is loaded, in every `relay` command |
| opening and setting up the TAP | 2 to 3 s |
| swapping the programs | up to 0.8 s |
| loading them, and recovery | under 0.1 s |

**A wrong guess.** We blamed `net.InterfaceByName`, and asked by ioctl, which takes no lock. The wait stayed, and that is how we found `embed`.

**Nothing was changed.** A separate program for the store would save the first row. But opening a TAP and swapping a program take RTNL too, so no
start can be bounded while others hold it. The cure is for the TAP to outlive the agent, as in systemd's descriptor store. Then it would keep the
clients' tries, and they would wait for the agent and no longer. That has [since been built](K17-held-for-no-agent.md).
