# Z18: a record that had rotted on one member was believed

**Found by:** a tester, who changed seven bytes in the database of one member of three, so that a gateway's record said `drained`.

**How it showed.** That gateway's agent restarted, and read that member. `relay status` then called it drained, with its clients and buckets, and still did after the member had been replaced.

**Cause.** etcd keeps no checksum with a value, and compares its members only after a compaction. An agent takes its mode from the store as it joins, and pins it. So the fault outlived its source.

**Fix.** Every record of JSON with fields, and all holdings, begin with a CRC of their key and their contents. Every answer and every event of a watch is checked in one place.
A mismatch fails that member, and a read is tried again at once. The next choice of a member asks each for that key, and one that has it wrong is heard half a second late.
The door refuses a node's write that does not match, since that would fail every reader.

The checksum is a field that no type has, so 6ddb613d skips it, and records that lack it are believed. No version had to be raised.

| option | verdict |
|---|---|
| Let an agent that has buckets doubt `drained` | It mends this one field. A rotten epoch or address is worse. |
| Read each record from two members | It doubles every read, and a store with one member down could give none. |
| Refuse a member outright while it has a bad record | With one member, one bad record of a roll would then stop the leases of the whole fleet. |
| Put the checksum at the end | An old record of holdings could end in bytes that look like one. None can begin so. |

**Tests.** `TestARecordThatHasRottedIsNotBelieved`, `TestARecordThatHasRottedOnOneMemberIsReadFromAnother` and `TestANodeMayWriteNoRecordThatFailsItsChecksum`.

**Cost.** 17 bytes for a record, and 9 for holdings. A record that is edited by hand must lose its `crc` field.

**Not covered.** A record that 6ddb613d wrote, until it is next written. A key that is lost whole. The values that are one word or one list, such as the generation. The members' own comparison still finds those within about two minutes.
