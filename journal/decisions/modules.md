# Four modules

**The problem.** One module held everything. Importing the library raised a user's `go` line to 1.26.8 and their gRPC to 1.85.
`internal/` was 31 flat folders of product and test rig, and the privileged program linked the rig and an etcd server: 45.6 MB.

**The choice** (`02ecad7`). The library, `server`, `examples` and `lab` are modules, tied by `go.work`. The server's folders are its
layers, and depguard keeps imports running one way. `relay` fell to 31.1 MB, and a test fails if it links the lab or etcd's server again.

| question | options | chosen |
|---|---|---|
| How may the lab import `server/internal`? | export the server's packages, as etcd does; put the lab inside `server/`; give it an import path under the server's | The last. Nothing is exported and the rig has its own folder. The price is a path that differs from the folder, which `lab/go.mod` explains |
| How does `relay store` reach its program? | `relay-store` parses the flags; `relay` does, and passes the result | The second. A configuration file is checked against every daemon's flags, so the first would link the agent into the store |
| How does `relay drain` reach a lab? | run itself again through `relay-lab`, inside the lab; read a file that the lab wrote | The file. Otherwise a roll's hook would run in the lab's namespace, and every command would start two more programs |

**Which fleet.** `RELAY_LAB` used to beat `--store`. Now the command line beats the environment, and a tie (`--name` with `--store`,
or `RELAY_LAB` with `RELAY_STORE`) is bad usage. A guess could drain the wrong fleet.

**What went wrong.** Three suites copied the programs by name, and missed the two new ones. The test that runs the store as another
user then failed, because that user could not reach the folder in which to find `relay-store`.

**`fanout` stands alone.** It imported the library's `internal/lobby`, and so required the library at `v0.0.0`, which only a `replace` resolves.
A real version there would have to be raised with each change to the lobby, and cannot name a commit that is not yet published. A copy would be a second lobby.
The library never used the lobby, so it moved to `fanout/lobby`. The price is that it is exported, and that the server requires `fanout`, of which it links only that package.
