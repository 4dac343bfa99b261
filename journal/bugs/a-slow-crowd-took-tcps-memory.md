# A slow crowd took all of TCP's memory

**The problem.** [V13b's fix](V13b-the-kernel-keeps-the-backlog.md) moved each backlog, of up to 8 MiB, from the worker's heap into its socket. TCP's memory is shared by the whole host, and by default Linux rations it beyond a sixteenth of the RAM. So a few clients that did not read could stall all the others.

**How it showed.** TCP's limit cannot be set for one namespace, so the test runs in a guest with Linux 6.1 and 2 GiB. A worker wrote 6 MiB to each of 58 parked clients that read nothing. Another client then uploaded 6 MiB. Each row is one run.

| | TCP's pages, of at most 45,288 | the upload |
|---|---|---|
| widening whenever the kernel allows | 45,373 | 41 s |
| only while TCP has used under half of its pressure mark | 19,356 | 68 ms |

**Wrong guess.** That the kernel's refusal was limit enough. It refuses only once every socket is already rationed.

**Fix.** Before it widens a buffer, the library asks how much memory TCP has used, and keeps that answer for 10 ms (`tcp_memory.go`). What it cannot spare stays in the process, as on a host that widens nothing. That makes V13b's remainder larger: a crash during such a crowd resets those clients. We chose that over a stall of everybody with no crash at all.

| option | why not |
|---|---|
| A budget for each process | It knows nothing of the host's other workers, or of the sockets that a move has brought. |
| Raise `tcp_mem` in `gateway.conf` | It is counted in pages, so no value suits every host, and the crowd only has to be larger. |

**Not covered.** A target restores whatever a socket had queued, whatever it has to spare. Outside the first network namespace the limit is hidden, so a pod's worker assumes the default. A worker that cannot read `/proc/net/sockstat` has only the kernel's limit.

**Test.** `TestASlowCrowdLeavesTCPItsMemory`.
