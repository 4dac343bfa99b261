# W29 and W30: two schedules in a fresh million (open)

**How they showed.** Seeds 41,000,001 to 42,000,000 ran once, at 1fc1a96. Two failed, and both replay with `go test ./lab/sim -run TestSchedules -seed N`.

| | seed | what broke |
|---|---|---|
| W29 | 41586912 | "only a death costs a connection": conn20 was reset at 10.0 s |
| W30 | 41664066 | "a drained gateway can be powered off": at 0.97 s a front still sent conn29 to gw3 |

Neither has been traced, and no fix has been tried. Their tests are in `lab/test/known/schedules_test.go`.
