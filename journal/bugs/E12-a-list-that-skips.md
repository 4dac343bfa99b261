# E12: the kernel's list of sockets could skip one

**Found by:** a tester of 63ae1b46, as a lead. It has been shown only with a table of 128 chains, while half of 2,000 sockets closed: the list lacked up to several of the others.

**Cause.** Between two messages, the kernel remembers its place as a count along one chain. If a socket before that place goes, the next is passed over.
The agent depends on the list only for a socket that no worker reports and that the gate's notes lack.

**Fix** (`sockdiag/list.go`). A socket can be skipped only at a seam between two messages. So a list of more than one is made again with messages of another size, and the two are joined.
The sockets that both have show whether each seam of one fell inside a message of the other. If not, there is a third size, and a fourth.

**Test.** `TestAListHasEverySocketThatOutlastsIt`, which now closes sockets during every dump.

**Cost.** A list of over some 200 sockets takes twice as long, and one of 60,000 often three times. In a flood that can be in a freeze. Four more descriptors for each user of the list.

**Limits of the proof.** Four dumps may all have a seam in one place, and the kernel also takes a chain of over 16 sockets in parts. A socket there is lost only if each dump skips it, for a different close.

**Wrong guess.** That a second list could only make it rarer. That is so only if nobody looks at where the messages end.

**Open (E12b).** After the fourth dump the list is returned, whole or not. An error there would let mere churn fail a handoff. `TestAListHasASocketThatFourDumpsSkip` is expected to fail. It replays such dumps, which no real kernel has been seen to give.
