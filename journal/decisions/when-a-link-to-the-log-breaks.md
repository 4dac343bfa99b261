# When a link to the log breaks

**The problem.** Every call of a process shares one link to the log, and any call that took over 2 s in all broke it.

- G32: the feed's check fetches a whole message, twice a second. A process that was short of CPU broke its link over that again and again, and publishing got 503.
- G31b: if the host of a cluster's leader went silent, a proxy could be without the log for over 15 s, which closes the clients that are waiting for it. [G31](../bugs/G31-a-silent-member.md) had not traced the last seconds.

**The rule** (`watch.go`). Time is counted in beats of 250 ms, so a pause counts as one. A link breaks after eight beats in which it has received no byte.
It also breaks if a question stays unanswered for eight beats, but a beat counts only once a ping that was sent behind the question has come back. The embedded log gets 40, since it has no election, and may be starved with its client.

**Dialling** (`race.go`). An address that has said nothing for 250 ms gets company: another try goes on through the list. That replaces the memory of silent members.

**Asking** (`anyone.go`). The search for a router, and a fetch, are repeated on the same link every 250 ms until somebody answers.

**Measured.** Three NATS servers, two routers and six hubs, on a busy host. The leader got SIGSTOP, and each figure is how long a hub's `Sync` then took. An election takes 4 to 9 s of that.

| build | rounds | median of each round's worst | worst | greatest spread in one round |
|---|--:|--:|--:|--:|
| before | 10 | 12.3 s | 18.2 s | 7.5 s |
| the rule, and the dials | 10 | 9.9 s | 26.4 s | 14.9 s |
| and the repeated questions | 14 | 7.7 s | 10.3 s | 1.4 s |

**The wrong guess** was that the dials were the rest of G31b. The tail came in steps of 2 s, and fell off by about half at each. The cluster keeps the subscriptions of a silent member until its own pings give that up, so half of all searches went to the router that had been connected there.
Each cost its asker the whole link.

**What lost.**

- To break a link only for silence. A cluster drops questions in an election, while a router's answers keep the link alive, so such a call would never end.
- To dial every member at once. The nearest would always win, even one that is cut off from the others, and NATS's own handling of names and of the list would have had to be written again.

**Cost.** Four pings a second on a link while an answer is late. A stalled embedded log that still answers pings holds a call for 10 s, where that was 2 s.

**Tests.** `TestALargeAnswerThatIsSlowToArriveBreaksNoLink` and `TestAQuestionThatGoesToASilentHostIsRepeatedOnTheSameLink` fail without these changes. `TestWhatBreaksALink` has the rule, and `TestOneDialGetsPastMembersThatSayNothing` the dials.
No test drops a fetch, since NATS lets no client join the queue that answers those. A slow path stands in for a starved process.
