# T11: two tests in guests

**Found by:** a run of the tests; whose is not recorded.

**`TestAPacketThatIsHeldWhileNoAgentRunsIsKeptForTheNext`** failed on both kernels. The packet that it held was a SYN, and an emulated gate takes seconds to load. Since [K15b's fix](chaos-9309600.md), a SYN that old is dropped on purpose.
So the test was wrong. It now holds a stray ACK, and demands the reset that this draws. Its twin, in which nobody keeps the hold, shares that code and still shows K17.

**`TestUpgradingTheKernel`** failed once, beside ten chaos runs. Its drains took up to 54 s, with up to 471 aborts, and two half-closed clients were reset before they had read all of their echo.
A server lingers only a minute for those, which is the likely cause. When chaos had ended, the same drains took under 2 s. The test is unchanged.
