# K64: the simulation's fronts did not remind a wiped store of a death

**Found by:** the simulation, on fresh seeds: 1152921505426856939, with a stopped agent.

**How it showed.** A client was reset, and no death excused it. Its gateway had been declared dying, and the store was wiped 600 ms later. The gateway joined again, and served for 24 s.
Then its lease ran low, so it asked every front, and one that remembered the verdict told it that it was dead.

**Cause.** The model. A real front reminds a new store of each death that it remembers before it follows that store, and marks a gateway that has already rejoined as dying again (`keepDead`).
The model's fronts kept the memory in their kernels, and never wrote it back. So the gateway was alive in the store and dead to a front for as long as nobody asked.

**Fix.** The model's front does what `keepDead` does, whenever it reads the store. It still never bars the join itself, which is the harder case.

**What that excuses.** The clients that such a gateway took between its join and the front's next reading are lost in its death, as on a real fleet. Before, the judge would have failed on those. No seed had shown one.
A front that remembers a death and stays cut from the store leaves the window open for longer. The judge still fails on a client that is lost so, if it has had more than a SYN-ACK.

**Test.** The seed is in `TestSeedsThatHaveFailed`.
