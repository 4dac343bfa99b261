package repair

import (
	"fmt"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/tidewater/relay/internal/testkit"
)

// A socket judges its buffer by the overhead of any segment that is as large as it expects.
func TestAMoveLeavesASmallBufferItsWindow(t *testing.T) {
	if stayed, moved := windowLimits(t, 117); moved < stayed/2 {
		t.Errorf("its window is limited to %d bytes, and that of a twin which stayed to %d", moved, stayed)
	}
}

// A new socket never expects more than 536 bytes.
func TestAMoveLeavesASmallBufferItsWindowAfterASegmentOfMiddlingSize(t *testing.T) {
	stayed, moved := windowLimits(t, 600)
	if bug := testkit.KnownBug(t, "K24b"); moved < stayed*3/4 {
		bug.Errorf("its window is limited to %d bytes, and that of a twin which stayed to %d", moved, stayed)
	}
}

// windowLimits returns those of two sockets that get a full segment, and then one of size bytes.
func windowLimits(t *testing.T, size int) (stayed, moved int) {
	t.Parallel()
	var system unix.Utsname
	var major, minor int
	_ = unix.Uname(&system) // the release then fails to parse
	if _, err := fmt.Sscanf(string(system.Release[:]), "%d.%d", &major, &minor); err != nil {
		t.Fatal(err)
	} else if major == 6 && minor < 12 {
		t.Skip("this kernel may not fit a window's limit to the segments that arrive")
	}
	f := newFleet(t, ipv4)
	f.sysctl(f.clientNode, "tcp_window_scaling", "0")
	f.must(unix.SetsockoptInt(f.source.listener, unix.SOL_SOCKET, unix.SO_RCVBUF, 4096))
	limit := func(between func(*conn)) int {
		c := f.dial()
		c.exchange(1400)
		between(c)
		c.exchange(size)
		clamp, err := unix.GetsockoptInt(c.server.fd, unix.SOL_TCP, unix.TCP_WINDOW_CLAMP)
		f.must(err)
		return clamp
	}
	return limit(func(*conn) {}), limit((*conn).move)
}
