package e2e

import (
	"bytes"
	"io"
	"net/netip"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tidewater/relay"
	"github.com/tidewater/relay/server/lab/test/crowd"
)

// The backlog is in the socket's own queue, beyond its buffer, so it must be there on the target too.
func TestABacklogIsTheKernelsOnBothSidesOfADrain(t *testing.T) {
	f := startOnOne(t)
	source, target := f.echoWith("gw1", relay.ListenConfig{}, nil), f.echoWith("gw2", relay.ListenConfig{}, nil)
	client := crowd.Dial(t, f.Fleet, netip.AddrPortFrom(crowd.EchoAddrs(f.Fleet)[0].Addr(), appPort))
	defer client.Close()
	sent := make([]byte, 8<<20)
	for i := range sent {
		sent[i] = byte(i % 251)
	}
	must((<-source).Write(sent))
	f.MustRelay("drain", "gw1")
	f.powerOff("gw1")

	moved, queued := <-target, 0
	check(t, must(moved.(syscall.Conn).SyscallConn()).Control(func(fd uintptr) { queued = must(unix.IoctlGetInt(int(fd), unix.SIOCOUTQ)) }))
	if backlog := moved.Backlog(); backlog < 2<<20 || queued < len(sent)-1<<20 {
		t.Errorf("the backlog has %d bytes, and the kernel %d", backlog, queued)
	}
	got := make([]byte, len(sent))
	check(t, client.SetDeadline(time.Now().Add(time.Minute)))
	if must(io.ReadFull(client, got)); !bytes.Equal(got, sent) {
		t.Error("the client got other bytes")
	}
	eventually(t, "the backlog ended", func() bool { return moved.Backlog() == 0 })
}
