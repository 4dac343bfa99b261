package nolinger_test

import (
	"testing"

	"golang.org/x/sys/unix"

	"github.com/tidewater/relay/internal/workerlink"
)

func TestALinkDoesNotLingerInAProcessWithNoDescriptorToSpare(t *testing.T) {
	conn := withUnread(t)
	link := workerlink.New(conn)
	var limit unix.Rlimit
	must(0, unix.Getrlimit(unix.RLIMIT_NOFILE, &limit))
	must(0, unix.Setrlimit(unix.RLIMIT_NOFILE, &unix.Rlimit{Max: limit.Max}))
	defer func() { must(0, unix.Setrlimit(unix.RLIMIT_NOFILE, &limit)) }()
	expectReturn(t, func() {
		_ = must(conn.SyscallConn()).Control(func(uintptr) {
			go link.Close()
			_, _ = conn.Write(make([]byte, 64<<20)) // which waits until it is being closed
		})
		link.Close()
	})
}
