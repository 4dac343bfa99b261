# W31: an old connection won its tuple (open)

**How it showed.** A run of a million fresh schedules, from seed 91300001 at 5b902e0, stopped at seed 92018199: "only a death costs a connection".

    go test ./lab/sim -run TestSchedules -seed 92018199

**What the trace shows.** Two connections had one tuple. At 29.42 s gw3 saw its own socket open, pointed the tuple at gw1 and destroyed that socket, which was the live connection's.
The older one then moved in from gw1, and its client reset it. The live connection's next segment drew a reset.

**Cause.** Not traced, and no fix has been tried. Start with why gw3 gave way, and with [W29f's seal](W29b-more-schedules.md), which had just changed that decision.

**Test.** `TestASimulatedConnectionOnAReusedTupleIsResetOnlyByADeath` is expected to fail.
