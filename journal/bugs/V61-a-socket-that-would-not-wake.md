# V61: a socket that the kernel refused to wake was reset

**Found by:** a reading of the documents of 63ae1b46, which admitted it. It was never seen.

**Cause.** After any error from an activation or a thaw, the agent discarded the socket, with input that its client had seen acknowledged.

**Fix.** Both calls may be repeated, so the agent repeats them, at most 2 s apart, and the verdict waits. If the link ends meanwhile, the worker lends the socket again on its next.
The agent still discards one that its worker has given other addresses, and one that had ended and been read to its end. Neither has anything to lose.

**Test.** `TestASocketThatTheKernelRefusesToWakeIsTriedAgain`.

**Cost.** If the kernel refuses for good, that client waits until it gives up. The log names it.
