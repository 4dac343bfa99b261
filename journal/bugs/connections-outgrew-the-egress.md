# `--connections` made a fleet that held three pairs

**The problem.** By default `init` makes only as many buckets as the egress addresses can fill. `--connections` skipped that, and the one check left refused only a prefix with no tuple at all for a bucket.
Neither the buckets nor the prefix can be changed later. The figures are `Layout.Pairs`, for each backend's address and port:

| `--egress` | with `--connections 1000000` | without it |
|---|---|---|
| a /31 | 3 | 30,590 |
| a /30 | 2,844 | 61,180 |

With a single address `init` refused. But `setup` had accepted the same flags, installed the address on its host, and printed that very `init`.

**The rule.** Both commands refuse `--connections` unless the egress addresses can fill the buckets that it needs. The error names the prefix that would do.

| option | verdict |
|---|---|
| Choose fewer buckets | The fleet would not hold the connections that were asked for. |
| Warn | The fleet has been made by then. |
| Refuse for `--buckets` and `--fleet-size` too | Scripts for 0.2.0 would stop working. `--buckets` also remains the way to ask for many connections and few pairs. |

**Test.** `TestNoFleetIsMadeWithBucketsThatItsEgressCannotFill`.
