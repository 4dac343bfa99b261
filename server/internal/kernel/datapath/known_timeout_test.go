package datapath

import (
	"errors"
	"net"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/tidewater/relay/internal/testkit"
)

func TestALapsedLeaseOutlastsAUserTimeout(t *testing.T) {
	t.Parallel()
	bug := testkit.KnownBug(t, "E8")
	f := newFleet(t)
	client, server := f.connect(t, flow4)
	must(t, client.(*net.TCPConn).SetKeepAlive(false))
	raw, err := server.(*net.TCPConn).SyscallConn()
	must(t, err)
	must(t, raw.Control(func(fd uintptr) { must(t, unix.SetsockoptInt(int(fd), unix.SOL_TCP, unix.TCP_USER_TIMEOUT, 1)) }))
	f.frontHost.IP("link set eth0 down")
	lapse(f.gate)
	_, err = server.Write([]byte{1})
	must(t, err)

	ended := make(chan error, 1)
	go func() { _, err := server.Read(make([]byte, 1)); ended <- err }()
	await(t, "several tries", func() bool { return len(ended) > 0 || counters(t, f.gate)["fenced_no_lease"] > 10 })
	if len(ended) > 0 && errors.Is(<-ended, unix.ETIMEDOUT) {
		bug.Errorf("the connection has timed out")
	}
}
