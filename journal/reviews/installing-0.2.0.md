# Installing 0.2.0, and opening what came before

**The package had the tutorial, but no lab.** It now has `relay-lab`, `tidewater` and `numberer` in `/usr/lib/relay`, with links to the other programs, since the lab wants them in one directory and `echo` cannot go in `/usr/bin`.
That adds 50 MB to 90, installed. A second package would spare gateways that, but the tutorial would need two. The emulated guests build theirs with `LAB=no`. Each step of the tutorial then worked from an unpacked package.

**`go install ...@latest` is refused** for the programs, since their modules have `replace` lines. Without those, each must require a published version of the library, and `go mod tidy`, which ignores `go.work`, would fetch it. Nothing is published yet.
`go install` in a clone works, and its programs ran the tutorial with the clone deleted. The library and `fanout` resolve from a git URL with no `replace`.

**Samples.** Only the logs had them. The records, settings and certificates now do, as the real old programs wrote them. etcd's own files have none: `lab/test/upgrade` opens those that the old programs write.

**The examples of 63ae1b46** were built against this library. All but Tidewater pass their own tests. Its `main` uses `backbone.AdmitAnybody` and `ErrNoSecret`, which are gone, and one of its tests expects the log to discard a message that it now keeps.
A comparison of exported names found more that had gone unlisted. The guide to upgrading has them now.
