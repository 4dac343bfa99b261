//go:build linux

package poll

import (
	"errors"
	"net"
	"runtime"
	"sync/atomic"
	"testing"

	"golang.org/x/sys/unix"
)

// The poller reports each arrival once, so a Read that believed a false EAGAIN
// would wait for ever beside its data.
func TestASignalDoesNotHideWhatFollowsAnUrgentByte(t *testing.T) {
	client, server := loopbackPair(t)
	defer signalOften()()
	for round := range 2000 {
		for _, flags := range []int{unix.MSG_OOB, 0} {
			if err := unix.Send(client, []byte{'x'}, flags); err != nil {
				t.Fatal(err)
			}
		}
		for arrived := 0; arrived < 1; {
			arrived, _ = unix.Poll([]unix.PollFd{{Fd: int32(server), Events: unix.POLLIN}}, 0)
		}
		if n, err := Recv(server, make([]byte, 2)); n != 1 {
			t.Fatalf("round %d: read %d bytes: %v", round, n, err)
		}
	}
}

func loopbackPair(t *testing.T) (client, server int) {
	ln, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer ln.Close()
	descriptor := func(c net.Conn, err error) (fd int) {
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { c.Close() })
		raw, _ := c.(*net.TCPConn).SyscallConn()
		_ = raw.Control(func(f uintptr) { fd = int(f) })
		return fd
	}
	return descriptor(net.Dial("tcp", ln.Addr().String())), descriptor(ln.Accept())
}

// The whole message has reached the low-water mark, but what follows its urgent byte has not, so no poll reports that.
func TestASignalDoesNotHideWhatIsBelowTheLowWaterMark(t *testing.T) {
	client, server := loopbackPair(t)
	if err := unix.SetsockoptInt(server, unix.SOL_SOCKET, unix.SO_RCVLOWAT, 4); err != nil {
		t.Fatal(err)
	}
	defer signalOften()()
	for round := range 300 {
		sendAroundAnUrgentByte(t, client, server, round)
		readAroundAnUrgentByte(t, server, round)
	}
}

// Once the application has taken the urgent byte, no poll reports that either.
func TestASignalDoesNotHideWhatFollowsAnUrgentByteThatWasTaken(t *testing.T) {
	client, server := loopbackPair(t)
	if err := unix.SetsockoptInt(server, unix.SOL_SOCKET, unix.SO_RCVLOWAT, 4); err != nil {
		t.Fatal(err)
	}
	defer signalOften()()
	for round := range 300 {
		sendAroundAnUrgentByte(t, client, server, round)
		if _, _, err := unix.Recvfrom(server, make([]byte, 1), unix.MSG_OOB); err != nil {
			t.Fatal(err)
		}
		readAroundAnUrgentByte(t, server, round)
	}
}

func sendAroundAnUrgentByte(t *testing.T, client, server, round int) {
	t.Helper()
	if err := errors.Join(unix.Send(client, []byte("ab!"), unix.MSG_OOB), unix.Send(client, []byte("cd"), 0)); err != nil {
		t.Fatal(err)
	}
	for arrived := uint64(0); arrived < uint64(5*(round+1)); runtime.Gosched() {
		if info, err := unix.GetsockoptTCPInfo(server, unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			arrived = info.Bytes_received
		}
	}
}

func readAroundAnUrgentByte(t *testing.T, server, round int) {
	t.Helper()
	for _, want := range []string{"ab", "cd"} {
		p := make([]byte, 4)
		if n, err := Recv(server, p); err != nil || string(p[:n]) != want {
			t.Fatalf("round %d: read %q, not %q: %v", round, p, want, err)
		}
	}
}

// signalOften keeps the caller on one thread, and sends that signals until stop is called.
func signalOften() (stop func()) {
	runtime.LockOSThread()
	var done atomic.Bool
	go func(thread int) {
		for !done.Load() {
			_ = unix.Tgkill(unix.Getpid(), thread, unix.SIGURG)
			runtime.Gosched()
		}
	}(unix.Gettid())
	return func() {
		done.Store(true)
		runtime.UnlockOSThread()
	}
}
