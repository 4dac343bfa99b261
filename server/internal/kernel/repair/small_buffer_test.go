package repair

import (
	"fmt"
	"testing"

	"golang.org/x/sys/unix"
)

// A socket judges its buffer by the overhead of any segment that is as large as it expects.
func TestAMoveLeavesASmallBufferItsWindow(t *testing.T) {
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
		c.exchange(117)
		clamp, err := unix.GetsockoptInt(c.server.fd, unix.SOL_TCP, unix.TCP_WINDOW_CLAMP)
		f.must(err)
		return clamp
	}
	if stayed, moved := limit(func(*conn) {}), limit((*conn).move); moved < stayed/2 {
		t.Errorf("its window is limited to %d bytes, and that of a twin which stayed to %d", moved, stayed)
	}
}
