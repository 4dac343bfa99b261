# L7: Go's usual graceful stop cut downloads short

**Found by:** the review of 10ca791.

**How it showed.** A worker closed its listener, waited for its handlers, and exited. `Write` and `Close` had returned nil, but ten clients of ten got part of a file and a clean FIN.

**Cause.** Closing the listener retired it, so the agent asked for every connection. That completes a blocked `Write` by keeping its bytes in the process, which then exited.

**Fix.** After `Close` a worker declines to move what is being served (`stop.go`). And for as long as a socket has a backlog, for any reason, its `SO_LINGER` is zero, so the kernel
resets the client if the process ends. That stays so during a move, when a worker may die too. The application's own setting travels in the cargo, and is what `Control` sees.

**Tests.** `TestClosingAListenerCutsNoWriteShort`, `TestAnExitNeverPassesOffPartAsTheWhole`, `TestAMoveKeepsTheApplicationsLingerBehindABacklog`.

**On the way.** The new fields took an idle connection past its budget of 1,024 bytes, until the socket's flags were put side by side.

**Cost.** A drain waits for a closed listener's connections to end. Three system calls each time that a backlog forms. A worker of 0.1.0 takes the zero for the application's: see the upgrading guide.

**Review.** A second engineer found that `Retire` after `Close` moved nothing, as it did before this fix. It does again under `Serve` and `ServeParked`, which can take back a move that fails
(`TestRetireAfterCloseMovesWhatServeCanTakeBack`). Other servers followed in [L7b](L7b-L8b-no-loop-to-return-to.md).
