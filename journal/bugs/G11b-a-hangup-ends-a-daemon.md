# G11b: SIGHUP, or the end of the log's reader, killed a daemon

**Found by:** a search for G11 and G12 in the other programs.

**How it showed.** The agent, the front and the store each died of SIGHUP, and would of SIGPIPE at their next line of log. Their units start them again, but nothing would repeat a shutdown's drain, or a `join` whose `ssh` had dropped.

**Cause.** Those are Go's defaults.

**Fix.** The three daemons, `relay host` and `join` ignore both. The operator's other commands still end with their terminal: a drain goes on in its agent, and a roll's hooks end with it.
`relay-drain.service` also stops before a local etcd or resolver does, since its drain may need them.
A closed stderr did no harm. On a full disk `relay store` exits 1, so its unit starts it again, and it has its data once there is room.

**Tests.** `TestTheDaemonsOutliveAHangup` and `TestADaemonOutlivesItsLogsReader`.

**Cost.** None.
