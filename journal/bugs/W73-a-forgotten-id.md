# W73: a restart of a busy log forgets the IDs of what it has discarded

**Found by:** a tester of the proxy and the log.

**How it showed.** An item with an ID was published, then 1 GiB of others, and the log was restarted. The same item, about a minute after the first, reached its client again. With no restart it did not.

**Cause.** NATS keeps the IDs of the last five minutes in memory, and at a start reads them again from the messages that it has. It discards those by size, whatever their age.
With the default of 1 GiB, that takes over 3.6 MB a second.

**What failed.** We had the stream discard by age, and refuse what does not fit (`MaxAge` and `DiscardNew`). A full log then takes nothing until its messages are five minutes old.
This bug's own test could not publish for two minutes, and `TestFetchSkipsToTheOldestMessageKept` hung. That would stop every busy fleet's traffic, to spare it a rare repeat.

**Not tried.** To refuse publications only after such a restart would stop them for up to five minutes too. With no limit in bytes, a burst fills the disk.
IDs in a stream or a file of their own must be written with their message, all or nothing, through a power loss, and asked for before each publication. That is a new format for the log, and a second write for each message.

**Test.** `TestAnItemsIDOutlastsItsMessageAndARestartOfTheLog` is expected to fail.

**Seen on the way.** A router begins by reading the last 4,096 messages, however large. With 1 GiB in those, the log took 6 s to start on a busy host, and 0.35 s without that. `relay-proxy` allows it 30 s. That is unchanged.

**Closed later,** with [its cause](cause-4-a-log-taken-on-trust.md).
