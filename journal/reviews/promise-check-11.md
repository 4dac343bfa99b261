# The eleventh check of the promises

Two [testers](testers.md#a-second-round) who wrote none of Relay made these runs, each once and on a fresh seed. Other work shared the 32 cores, so the median load is given.
No run showed a wrong, lost or repeated byte, a second sender, or a wrong "can be powered off". These runs do not aim at the known issues, and did not find what the other testers did.

| code | run | seed | load | result |
|---|---|---|---|---|
| fa52754, before that round's finds | the check | 941754832 | 47 | 31 of 31 rounds held |
| | the audit | 749412681, 724194765 | 92, 129 | 104 of 105: **one failed** |
| | chaos, 460 faults | 77180362, 1019842649, 572428818, 983858367, 210863289 | 60 to 140 | **the first failed**, and four passed |
| | the older reproductions | | 46, 83 | 11 of 11, and the 69 of the review's scripts that were run |
| 0f2edcf, after the last fix | the check | 472669102 | 137 | 31 of 31 |
| | the audit | 251937516, 843478227, 164634259 | 72 to 133 | 105 of 105; the worst p99 was 157 ms |
| | chaos, 100 faults | 988462376 | 137 | passed |

## Misses

Neither cause was changed, so the later runs do not clear them.

**Chaos, `fail-static`.** A gateway was declared dead after 10 s of a 20 s grace period. It was drained, had no client, and was missing from a wiped store. [The design](../../docs/design/liveness.md) gives such a gateway no grace, and the judge does not know that.
A script repeats it, and passes without the drain or without the wipe. The tenth check's miss looks the same. We left the judge as strict as it is. CI's runs with a wipe have a grace of 10 s, which is about as short as any death.

**The audit, `standby-front`.** One client of a dead gateway, behind a link that loses 1%, was not reset in time, though Relay answered both of its tries with a reset. Probably both were lost; that was not proved.
With no loss, 4,033 of 4,033 such clients were reset at their first try. With 1%, 71 of 3,989 took two tries and one took three, as that loss predicts.
