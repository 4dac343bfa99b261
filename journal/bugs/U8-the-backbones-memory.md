# U8: the backbone's memory rose for an hour

**Found by:** an hour's run on separate machines; the review of 10ca791 listed it from the record.

**How it showed.** Tidewater's backbone went from 137 to 297 MiB in [an hour](../measurements/separate-machines-2.md#an-hour), ever more slowly.

**Measured.** A log and its router took 1,000 messages of 200 bytes a second, on topics that never repeat, with 256 MiB of retention. The heap is after a collection.

| minutes | 2 | 6 | 10 | 14 | 18 | 22 | 26 |
|---|---:|---:|---:|---:|---:|---:|---:|
| heap, MiB | 100 | 124 | 141 | 122 | 159 | 147 | 154 |
| RSS, MiB | 210 | 301 | 330 | 337 | 363 | 349 | 374 |

**Finding.** We found no leak. After ten minutes the heap goes up and down between 122 and 159 MiB, and Go lets RSS reach about twice that. Heap profiles at 10 and 26 minutes have the same parts, each with a bound:

- The router's history, about 70 MiB. It counts 32 MiB of payload and overhead, but each payload keeps its whole NATS message.
- NATS's memory of IDs, 50 to 60 MiB: five minutes' worth, in an array that it compacts only now and then.
- NATS's cache of blocks, 12 to 20 MiB.

At a lower rate the router takes longer to fill, and in that hour the auth service, in the same process, was two thirds of the way to its 262,144 logins. We infer that this was the rise.
Half an hour cannot rule out a leak of under 1 MiB a minute. Nothing was changed.
