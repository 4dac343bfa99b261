# W5: Retire never ended under long polls

**Found by:** the review of 10ca791.

**How it showed.** Polls ended when `Draining` closed, and their clients polled again before the agent had asked for them. `Retire` timed out, and the exit cut off 1,000 of 1,000.

**Cause.** `Retire` closed `Draining` once. A drain does so every second.

**Fix.** So does `Retire`. `TestRetireKeepsSayingThatItWaits` shows it. It costs an early answer to each poll, every second until it has moved.

**Review.** A second engineer tried it through every layer, and after `Close`. It held.
