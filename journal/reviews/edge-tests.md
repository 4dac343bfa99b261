# The tests that the edge's pools changed

The reader was a model that wrote none of that change.

| test | verdict |
|---|---|
| `TestHealthChecksTakeABackendOutAndPutItBack` | Not the same test. It checks more of `check-http` and of reloads, but nothing was left that took a refusing backend out and put it back with the default check. That is restored as `TestABackendThatRefusesIsTakenOutAndPutBack` |
| `TestAClientGoesBackToASilentBackendIfTheOthersRefuse` | As strict. A real check gives up the dial, the other backend still refuses, and the first bytes must still arrive |
| `TestAWrongSettingIsNamed` | Keeps every case, and has 14 more |
| those in `connect_test.go`, `killed_linux_test.go`, `last_words_linux_test.go`, `readdress_test.go` and `world_test.go` | As strict. They follow the new types, and assert what they did |

The same reader then changed `TestAMoveDoesNotRestartTheIdleTime`. It makes a pair seem idle for 50 minutes, and now makes the kernel's last delivery seem as old, since [that counts too](../bugs/edge-idle-and-avoidance.md). Its assertions are unchanged.
