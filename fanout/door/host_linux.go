package door

import (
	"golang.org/x/sys/unix"

	"github.com/tidewater/relay/fanout/lobby"
)

// seats is a quarter of what the log's callers may take in all.
func seats() int {
	var limit unix.Rlimit
	if unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) != nil {
		return lobby.Seats
	}
	return int(min(limit.Cur/8, lobby.Seats))
}
