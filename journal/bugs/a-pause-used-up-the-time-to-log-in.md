# A pause of Tidewater's worker used up the time to log in

**Found by:** a tester of the proxy, as a lead by reading.

**How it showed.** In a test whose first deadline had passed, as after a pause of two minutes, a client was closed with its `LOGIN` unread.

**Cause.** The time was one deadline, and a `Read` past its deadline does not look at the socket.

**Fix.** It is twelve deadlines of 10 s, so a pause uses up one. The socket is read again after each, the last too.

**Tests.** `TestAPauseOfTheWorkerDoesNotUseUpTheTimeToLogIn`, `TestAClientThatNeverLogsInIsClosed`.

**Cost.** A silent client wakes its worker every 10 s until it is closed.
