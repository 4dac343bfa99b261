# T2: a server was told of a drain as that drain failed

**Found by:** a run of the tests; whose is not recorded.

**How it showed.** `TestGRPCIsToldOfADrainAndReportedApart` failed once on a busy machine: its second drain found no connection to count as ended.

**Cause,** from the log and by reading. A drain tells servers once a second, and gives up after 3 s on one that has not opted in. The fourth telling came in the very step that gave up.
A slow server heard it after the command had returned, and sent its clients away for nothing.

**Fix.** The drain sees first whether to give up. The test is unchanged.

**Review.** That helped only while both clocks began together. If a connection closed 50 ms in, servers were told 46 ms before the end.
Now they are not told in the last half second (`TestNoServerIsToldOfADrainThatIsAboutToFail`, which failed before).
