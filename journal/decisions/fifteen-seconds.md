# Fifteen seconds, with skew and a failing store

A dead gateway's buckets must be served again within 15 s. We tried it with `--steering-skew 2s` and three stores, on a
machine at loads of 30 to 180. A first test passed at 9.5 to 11.1 s, but proved little: only claims are skewed, and none were changing.
With moves going on throughout:

| the store that dies | before |
|---|---|
| a follower, with the gateway | 11.1 to 11.4 s |
| the leader, with the gateway | 10.8 to 12.3 s |
| the leader, 4 s later | 12.2, **15.2 and 15.5 s** |

The logs showed three waits that served nothing.

- **The skew, twice.** A burial waited for the fronts' tables, and needs only that they refuse the lease, which they do at once.
  While a gateway is dying they now report that separately.
- **A whole settling after an election.** Any failed request began the 3 s again. That guards against a store that resumes and
  expires every presence at once, but a new leader does the opposite. After a quick election it is now 1.5 s.
- **A dead agent's presence.** That opposite is a cost too: a new leader gives every lease 4 s more. With only the first two
  fixes, a sweep of the leader's death from 1.5 to 8 s took 9.8 to 13.8 s in 20 runs, and 15.7 s in one. Now an agent writes its presence again
  in each term, and one that has not after 2.5 s is absent. A shorter lease would have saved as much, but at every
  moment, at the cost of the slack that keeps a slow agent alive.

By arithmetic the worst moment for the leader to die now costs about 14 s, with a skew of 2 s and one round of election.
