# T51: a probe met a module that was half loaded

**Found by:** a run of CI. In a guest with Linux 6.12, one of the parallel cases of `TestABirthThatIsGivenUpIsSilent` said "moving sockets needs the module xfrm_user: setting IP_XFRM_POLICY: invalid argument". The others passed.

**Cause, by reasoning and not forced.** The probe opens a netlink socket, which makes the kernel load `xfrm_user`, and waits for that. But the module registers that kind of socket before it registers its reader of policies.
A second probe that comes in between gets its socket at once, and then has its policy refused. That can happen only in the first test that a guest runs.

**Fix.** A process's probes take turns to open the socket, so the second waits for the first's loading.

**Test.** None forces it. `TestSuites` meets it by chance.

**Left.** Two processes can still race so, such as an agent and a doctor just after a boot. The agent would exit, and systemd would start it again.
