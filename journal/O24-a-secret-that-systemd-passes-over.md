# O24: a proxy started without the secret that its file gave

**Found by:** a tester of the operator's tools, under systemd.

**How it showed.** `proxy.env` was saved with a byte order mark, and the secret on its first line. The proxy started with none, and another service's user published without a token.

**Cause.** systemd passes over a line that it cannot read, with a warning. It does the same to one that begins with `export`.

**Fix.** Each unit that has such a file first runs `check-env`, which refuses it and names the cause. The proxy cannot read the file itself, since only root may.

**Test.** `TestNoUnitStartsWithoutASettingThatSystemdPassesOver`.

**What is left.** systemd's own warning shows that line in the journal, so change a secret that was saved so.
