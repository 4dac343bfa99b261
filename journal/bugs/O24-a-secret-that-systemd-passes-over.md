# O24: a proxy started without the secret that its file gave

**Found by:** a tester of the operator's tools, under systemd.

**How it showed.** `proxy.env` was saved with a byte order mark, and the secret on its first line. The proxy started with none, and another service's user published without a token.

**Cause.** systemd passes over a line that it cannot read, with a warning. It does the same to one that begins with `export`.

**Fix.** Each unit that has such a file first runs `check-env`, which refuses it and names the cause. The proxy cannot read the file itself, since only root may.

**Test.** `TestNoUnitStartsWithoutASettingThatSystemdPassesOver`.

**What is left.** systemd's own warning shows that line in the journal, so change a secret that was saved so.

## An unclosed quote

**Found by** a model, by reading. systemd takes all that follows such a quote for one value, with no warning. So a mistake in the log's arguments hid the secret beneath it from the proxy, which does not use those. A backslash at a line's end does the same.

**Fix.** `check-env` runs with the unit's settings. It now refuses a file in which a line begins with a `RELAY_` name that is not among them. A parser of our own lost, since systemd's rules differ between its versions.

**Test.** `TestNoUnitStartsWithoutASettingThatAnUnclosedQuoteHides`.

**Cost.** None to speak of. It misses a hidden line whose name is also set elsewhere, and the unit then has that other value.
