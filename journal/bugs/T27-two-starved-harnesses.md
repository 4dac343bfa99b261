# T27: the quiet fleets and a guest were starved

**Found by:** three whole runs of CI. The failures differed from run to run, and the tests passed alone.

## The quiet fleets

They ran 22 labs on 16 cores, on the belief that a lab uses half of one. Over 13 minutes those cores were 2% idle, with 2% stolen, and the load reached 400.

| test | what it said |
|---|---|
| two tests of floods | see [T24](T24-two-tests-race-a-cookie.md) |
| `TestAGatewayWithAFullLinkIsDrainedWithOneSender` | a sender skipped numbers, and the capture had dropped up to 24,000 packets. Its ring holds 3.2 s |
| `TestAGatewayThatAStaleFrontFeedsResetsNoneOfItsSuccessorsClients` | new clients waited 21 s, at a load of 400. The successors had the buckets 1.6 s after the gateway was missed |
| `TestTheWebsitesClientsSurviveAHundredDrains` | its own five minutes ran out. No agent logged a warning |

For the last two, starvation is likely, and not proved.

**We first guessed** that a fix had made the daemons dearer. An idle lab uses 0.3 cores at both `9481d928` and `f0c95555`. A busy one may cost more, by T24's figures.

**The fix:** three labs for every four cores. The floods and the full links run first, with no other lab on their cores. No test's load, limit or check changed.

## The guest whose kernel is upgraded

`TestUpgradingTheKernel` failed since the guest's agent did not answer a drain in time. The guest's two emulated processors were each 70 to 90% busy, in one sample at each of those commits.
At both, a drain of under 100 clients had dozens of aborts, and took up to 27 s. That guest now has four processors.

**The cost:** none in the product.
