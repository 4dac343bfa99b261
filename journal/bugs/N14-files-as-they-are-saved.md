# N14: files and lists as people save and type them

**The problem.** `store: A, B, C` gave the hosts `A`, ` B` and ` C`. The last two looked like members that were down, so nothing showed until A was. Of the same kind: a carriage return at the end of a variable;
a ticket or a key that PowerShell had saved as UTF-16; and a second authority in `ca.pem`, which Go skips in silence if a byte order mark or a space comes before it.

**The fix.** One function decodes every file (`control/textfile`), and one splits every list. A store that is no host name, a value with quotation marks in it, and a PEM block that would be skipped are each refused by name.

**What lost.** To refuse a list with spaces: no item can have one, so nothing is ambiguous.

**Checked** with 25 variants of `relay.yaml` and 11 of each PEM file. That found no-break spaces, bare carriage returns and an obscure message for tabs, which the first fix had missed.
