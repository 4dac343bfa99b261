# T17: an overtaken ACK was taken for a clock that had gone back

**Found by:** 16 runs of `TestUpgradingTheKernel`, six and ten at a time. In two, the client's kernel counted one `PAWSOldAck`.

Linux counts there a bare segment that is behind both in the stream and by its timestamp. That may be a probe from a socket whose clock has gone back. It may also be an ACK that later data has overtaken.
The first of the two runs kept no evidence. In the later ten, the captures had four bare segments with old timestamps. Each was an ACK at a place where data had already begun, and was 1 or 2 ms old.

So the test was wrong to fail on that counter alone. It now also asks its capture, and excuses only an ACK that lies between two segments of data, in the stream and by the clock. Any other drop for a timestamp fails, as before.

A second reader found the first version too loose, since a probe after a FIN or a single byte passed for such an ACK. We made the changes that it asked for, and `TestAnOldProbeIsToldFromAnOvertakenACK` has those cases. Nobody has read them since.
A probe that is merely overtaken would still fail the test. We have not seen one.
